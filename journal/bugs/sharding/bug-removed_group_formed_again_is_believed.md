# A router read a removed group's ranges from the group that was formed in its place

*2027-01-05 · sharding · fixed*

**How it showed.** A group was removed, wiped and formed again. A router with a stale route asked the new group, which found nothing, and
went on answering that the collection was empty. The same happened to a group that was still listed.

**Cause.** Routers knew a group only by its name and addresses.

**Fix.** The catalog records each group's [founding](../storage/bug-disk_from_before_a_rebuild_takes_over.md), and a node gives its own with every word on who
leads. A router takes no primary, roster or report of doubt from any other (`router/src/routing/foundings.rs`). To it the removed group is silent,
so it reloads the route. Requests for a listed group fail, and say why.

A group that has lost all three disks used to be replaced just so, silently. That now takes `addShard` with `acceptDataLoss: true`.

**Tests.** `a_stale_route_is_not_followed_to_a_removed_group_that_was_formed_again` and
`a_listed_group_that_was_formed_again_serves_only_once_its_loss_is_accepted` in `router/tests/router/foundings.rs`;
`test_a_group_that_lost_every_disk_is_not_read_as_empty_and_can_be_restored` in `tests/test_identity.py`.

**Cost.** A field in the catalog's entry for a group, and up to 20 bytes in the answer to a ping. The stale read waits about three seconds. Speed was not measured.

**An independent check** broke `acceptDataLoss` by losing a group in the middle of a move, under load. The move went on with the successor from where it had got to. If
the recipient was lost, so were the documents that had been copied, though the donor was sound: 597 of 15,000. If the donor was, part of the range was served as all of it. Now `addShard` calls off the group's
moves, and until then no leg of theirs starts. That costs each leg one more read of the catalog, and each `addShard` a walk through the collections. The test is
`a_move_does_not_go_on_with_the_successor_of_a_group_that_held_part_of_its_copy`.

It also found that a global index went on being used without the entries that the lost group had kept, so that queries missed 102 of 200 documents
in a *sound* group. `addShard` now retires those generations, and the index is built again. The test is `a_keeper_that_was_formed_again_hides_no_document_of_another_group`.
