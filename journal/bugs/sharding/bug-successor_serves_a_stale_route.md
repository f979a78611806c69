# A group that replaced a lost one served routes and views that were stale

*2027-01-05 · sharding · fixed*

**How it showed.** An independent check moved a collection from `g0` to `g1`, wiped `g0`, formed it again and accepted its loss. A router that had not
used the collection since the move then found it empty, and had an insert acknowledged in `g0`, where no other router would look. The same went for a
collection that had been dropped and made again. And while the catalog elected, the new `g0` confirmed a view's definition that had been replaced.

**Cause.** A cached route or view is checked only by the group that it leads to. The old `g0` would have refused both. Its successor knew nothing, and
so took the stale definition from the router, and said that it had not dropped the view's token.

**Fix.** The successor's entry records the last collection id that had been drawn when it was listed (`router/src/routing/foundings.rs`). Before a router
gives it the definition of a collection up to that id, it checks its route with the catalog. A token up to that id counts as dropped, and is renewed.

**Tests.** `a_successor_does_not_serve_a_route_that_its_predecessor_knew_to_be_stale` and the next, in `crates/router/tests/router/foundings.rs`. Both fail without the fix.

**Cost.** A new field in a group's entry, which changes the format. Such a group needs the catalog whenever it lacks the current version of one of
those collections. The views that it sponsored need the catalog until they are renewed, within half an hour. That the first never ends is [an open bug](../../reviews/waits-that-remain.md#after-lost-disks).

**Independent check.** By reading, for other ways in which a successor could be given a stale definition. It found one: a handover that is worked out from a donor's copy
while the catalog is silent. That donor must have missed every `Install` since, through a later move and the recipient's loss. It was not staged.

**A second check** lost an acknowledged insert all the same. A router was paused while it sent `g0` a new collection's definition. When it went on, after the
move and the loss, it sent that again, to the successor, which then served its stale route. Now a definition that was meant for one founding of a group is never sent to another
(`Links::note_listing`), and whatever waited for it gets `HostUnreachable`. The test is `nor_is_it_given_a_definition_that_a_paused_router_had_for_its_predecessor`, which fails without that.

A task that had stalled could still send one, which was [mended later](../operations/bug-stalled_change_misleads_a_successor.md).
