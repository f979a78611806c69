# One router's `replica_set` spread to the others

*2027-01-09 · operations · fixed*

**Found by** the independent check of clients and streams at 0.3.0, 2027-01-09.

**How it showed.** After `cluster restart router-2 --set replica_set=...`, the other routers posed as that set from their next restart, and their drivers dropped them for good.

**Cause.** A local cluster has one table of settings, which every process was given.

**Fix.** `Layout::settings_of` gives that setting only to the router whose port it names. With several routers, a new value that names none of them is refused.

**Rejected.** Having each router check that the address is its own. Behind a container's port mapping it cannot tell.

**Test.** `test_a_router_can_pose_as_a_replica_set` in `tests/test_driver_modes.py`, and [the script](../../../tests/bugs/operations/replica_set_for_one_router_spreads_to_the_others.py).
