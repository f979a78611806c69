# A migration through a router that poses as a replica set carried no keys or zones

*2027-01-09 · backups · fixed*

Found by the independent check of clients, 2027-01-09.

Its check and its cut-over exited 0. It has [the import's cause, fix and test](bug-import_through_a_replica_set_router_unshards_a_collection.md).
