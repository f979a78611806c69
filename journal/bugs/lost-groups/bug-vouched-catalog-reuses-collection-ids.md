# A catalog that was vouched for on old disks gave out collection ids again

*2027-01-05 · lost-groups · fixed*

**How it showed.** An independent check put two members of the catalog back to old disks and vouched for them. A collection that was made afterwards
held the documents of one in another database, which the catalog had forgotten.

**The cause.** The counter of ids went back with the catalog, and the groups did not.

**The fix.** The counter notes the catalog's term when it was last checked. Vouching raises the term by a known gap, so the first router to draw an id afterwards
asks every group for the last id that it knows, and moves the counter some millions past that (`router/src/routing/collection_ids.rs`). An earlier fix leapt to the wall
clock in seconds. That gave the same ids again after a second vouching, unless the clock had advanced by more seconds than collections were made.

**Tests.** `a_catalog_that_was_vouched_for_on_old_disks_gives_out_no_id_twice`, and `nor_does_one_that_is_vouched_for_twice_in_a_second`.

**The cost.** A new request. After the catalog has been vouched for, no collection can be made until every listed group has answered once, and each vouching uses up about a
seven-hundredth of the ids. Vouching for an old disk is still outside the promises: whatever else the catalog forgets stays forgotten.

## Independent check

The drawing of ids was read for two routers at once, a group that is silent or was itself forgotten, and a second vouching. No id comes twice. But the leap **destroyed documents**, as the earlier one had.
Some hours after any drop, a router tells the groups which ids up to the counter are still in use, and they drop the rest. That now covered the collections that the catalog had forgotten, whose
documents were whole on sound disks, where `waybill given-up --all` can print them.

A catalog that has ever been vouched for now tells the groups no such list (`router/src/ddl/forget.rs`). `groups_keep_the_documents_of_a_collection_that_such_a_catalog_has_forgotten` lost all ten without that.
The cost is that its groups then keep a bit for each dropped collection, for good, and the definition of any whose last range they had given away.

**A second check** lost all ten documents of a forgotten collection that had a move running: the balancer took it for dropped, and said so to both groups. In such a cluster it now says that only if
some group has been told of the drop (`tell_if_dropped` in `router/src/reshape/balancer.rs`). The tests are `the_balancer_drops_no_forgotten_collection_that_was_being_moved`, which failed before, and the next.

**A third check** lost them again: a group that was removed while it was being asked calls every collection dropped. Now its word counts only if it is still active afterwards.
`nor_on_the_word_of_a_group_that_is_removed_while_it_is_asked` failed before.

**A fourth check** lost them once more: the catalog may have forgotten the removal too, and list the group as active. A closed group now answers `Occupancy::Closed`, which is no word on a drop, and which changes the format.
`nor_on_that_of_one_whose_removal_the_catalog_has_forgotten_too` failed before.
