# A change of shard key failed after a move that was long over

*2027-01-05 · sharding · fixed*

**How it showed.** `test_update_many_never_takes_one_for_another` failed now and then. A transaction that changed a shard key got
`SnapshotUnavailable`, though nothing was moving.

**Cause.** Only a move's two groups hear of it. So the group that the document left accepted a router's old route, and the one that it
was sent to did not. The insert gave up where any other write would have fetched the route and tried again.

**Fix.** It does so too (`Operation::deliver`). A move that ended after the snapshot is still a write conflict.

**Test.** `a_change_of_shard_key_follows_a_move_that_its_router_had_not_heard_of`, in `crates/router/tests/router/advances.rs`. It fails
without the fix.

**Cost.** None is expected. Not measured.

**Independent check.** Read, and staged: 2,589 changes of shard key through two routers, during 98 moves among three groups and a
failover. None failed, and each document was there once at the end.

**A second independent check** found nothing. It read the loop against a drop, a second move and a group that the roll call has not heard. Each turn needs a later route of the same collection, a
group that calls a route stale has run nothing under that number, and the departure is noted before the snapshot can move. The `promises` drill's `lookup`, `unique`, `many` and `twins` held
under storms, late routers, jumping clocks and removals (seed 50101, 373,450 operations).
