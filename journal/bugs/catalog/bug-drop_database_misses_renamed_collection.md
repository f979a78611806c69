# `dropDatabase` missed a collection that was renamed meanwhile

*2027-01-05 · catalog · fixed*

**How it showed.** A collection was renamed within its database during `dropDatabase`. Both commands answered ok, and the
collection kept its documents. And if the router died, the database stayed half dropped.

**Cause.** The command listed the names once, dropped each name, and recorded nothing.

**Fix.** It records the ids of the collections and views that it found in `catalog.drops`, and drops them until none is left in
the database under any name. The balancer carries on for a router that died. Nothing is dropped once the record is gone, so a
paused router spares whatever has been put in the database since.

**Test.** `a_dropped_database_keeps_no_collection_that_was_renamed_within_it`,
`a_database_is_dropped_whole_or_not_at_all_wherever_its_router_dies` and
`a_drop_of_a_database_that_others_finished_spares_what_is_put_there_afterwards`, in `crates/router/tests/router/changes.rs`.

**Cost.** Two more writes of the catalog for the command, and one more read in each round of the balancer; the time was not
measured.
A collection that was created meanwhile stayed, until [a later fix](bug-drop_database_keeps_an_earlier_write.md), which also did away with the list of ids.

**An independent check** found no collection missed in [the same search](bug-rename_misjudges_its_own_outcome.md). One late finish did harm. A router died with its record stored; a collection was renamed out of the database, a second
`dropDatabase` succeeded, and the collection was renamed back. The balancer then dropped it. A `dropDatabase` now finishes the
database's earlier records first, for one more read of the catalog:
`a_second_drop_of_a_database_leaves_nothing_of_the_first_to_come`.
