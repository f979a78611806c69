# An import through a router that poses as a replica set unsharded a collection

*2027-01-09 · backups · fixed*

Found by the independent check of clients, 2027-01-09.

`import --drop` through a router with `replica_set` lost the shard key and the zones, and exited 0.

**Cause.** The tools' client knew a router only by `msg: "isdbgrid"`, which such a router leaves out. They then skipped keys and zones, as for a
MongoDB replica set.

**Fix.** Any other server is asked for its `buildInfo`, which 0.3.0's routers answer too. The client also keeps all the hosts that it was given, where
it had kept only the one that posed.

**Test.** `test_a_router_can_pose_as_a_replica_set` in `tests/test_driver_modes.py`.
