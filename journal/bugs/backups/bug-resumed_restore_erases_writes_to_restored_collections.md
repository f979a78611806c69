# A resumed restore erased writes to the collections that it had restored

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** A `--drop` was killed among its renames. An application deleted one document and inserted another. The second run undid both.

**Cause.** [An earlier fix](bug-resumed_restore_skips_missing_collections.md) took a collection with fewer documents for one that had been tampered with, and started afresh.
It did the same for a dropped index, a `collMod`, a drop, a `$out`, and any fault in a part that was still staged.

**Fix.** A collection that has been renamed into place is the applications'. `opening.rs` tells which those are from the order of closing and renaming, so it
needs no id, and works on a run that format 30 left. A spoiled part is loaded again by itself. Expiry is started only where an index still lacks it.
Where it cannot tell, it changes nothing and says what to do.

**The old test was wrong.** It demanded that a collection in place which had been emptied, dropped or replaced be restored again. It now demands that those
changes stay, and that a write stays whichever part is spoiled.

**The recount had a second use.** Only it could notice a group that was lost after the comparison, and only in a resumed run. A restore now notes the count of
accepted losses, names each collection that a later one has touched, and exits 1. A backup that met a loss used to start again and copy what was left; it now fails.
The first two tests of `tests/test_lost_group_restore.py` show both.

**Cost.** Three small writes for each restore.

**Test.** `test_a_restore_that_is_carried_on_makes_good_its_parts_and_keeps_what_is_in_place` in `tests/test_tools_lose_nothing.py`, and [the script](../../../tests/bugs/backups/resumed_restore_erases_writes_to_restored_collections.py).
