# A catalog that was vouched for on old disks gave out collection ids again

**How it showed.** An independent check put two members of the catalog back to old disks and vouched for them. A collection that was made afterwards
held the documents of one in another database, which the catalog had forgotten.

**The cause.** The counter of ids went back with the catalog, and the groups did not.

**The fix.** Vouching takes a group's term to the wall clock in microseconds. An id is now never at or below the catalog's term in seconds, so the counter leaps
past all that it may have forgotten (`router/src/routing/catalog.rs`).

**Test.** `a_catalog_that_was_vouched_for_on_old_disks_gives_out_no_id_twice`.

**The cost.** The first vouching uses up about two fifths of the ids. A *second* that forgets the first is covered only if the clock has gone forward by more
seconds than collections were made in between. Vouching for an old disk is still outside the promises: whatever else the catalog forgets stays forgotten.
