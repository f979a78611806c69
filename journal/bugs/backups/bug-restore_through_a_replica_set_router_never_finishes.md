# A restore through a router that poses as a replica set never finished

*2027-01-09 · backups · fixed*

Found by the independent check of clients, 2027-01-09.

It loaded a sharded collection unsharded, and then found that it had another shard key. It has [the import's cause, fix and
test](bug-import_through_a_replica_set_router_unshards_a_collection.md).
