# A promotion left a source taking writes through a router that the follower was not given

*2027-01-10 · standby · fixed*

**Found by.** The independent check of the reworked standby, 2027-01-10.

**How it showed.** With only the follower's router dead, `promote` exited 0, both clusters took writes, and the new one had 1 of 101 documents.

**Cause.** Only the hosts of the connection string were probed.

**Fix.** The catalog's roster of routers has their clients' addresses, and `standbyStatus` lists them. The follower stores the list when it starts, and every 10 s. `promote` probes them beside the named hosts, and passes over any that leads to another cluster. It costs the status one read of the catalog.

**What is left.** A source lists no routers until its upgrade to format 33 is finalised. An address that cannot be reached from the standby, as behind NAT, counts as silent. If something answers at one and refuses the login, `promote` needs `--without-source`.

**Test.** `test_a_source_is_stopped_through_a_router_that_the_follower_was_not_given` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/promotion_leaves_a_source_with_an_unlisted_router_taking_writes.py).
