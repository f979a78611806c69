# A router read a removed group's ranges from the group that was formed in its place

**How it showed.** A group was removed, wiped and formed again. A router with a stale route asked the new group, which found nothing, and
went on answering that the collection was empty. The same happened to a group that was still listed.

**Cause.** Routers knew a group only by its name and addresses.

**Fix.** The catalog records each group's [founding](bug-disk_from_before_a_rebuild_takes_over.md), and a node gives its own with every word on who
leads. A router takes no primary, roster or report of doubt from any other (`router/src/routing/foundings.rs`). To it the removed group is silent,
so it reloads the route. Requests for a listed group fail, and say why.

A group that has lost all three disks used to be replaced just so, silently. That now takes `addShard` with `acceptDataLoss: true`.

**Tests.** `a_stale_route_is_not_followed_to_a_removed_group_that_was_formed_again` and
`a_listed_group_that_was_formed_again_serves_only_once_its_loss_is_accepted` in `router/tests/router/foundings.rs`;
`test_a_group_that_lost_every_disk_is_not_read_as_empty_and_can_be_restored` in `tests/test_identity.py`.

**Cost.** A field in the catalog's entry for a group, and up to 20 bytes in the answer to a ping. The stale read waits about three seconds. Speed was not measured.
