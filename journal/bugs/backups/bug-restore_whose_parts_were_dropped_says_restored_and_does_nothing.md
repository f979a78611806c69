# A restore whose parts were dropped did nothing

*2027-01-09 · backups · fixed*

**Found by** an independent check, 2027-01-09. With only its marker left in the staging database, a restore printed `Restored` and changed nothing.

**Cause.** [An earlier fix](bug-restore_killed_as_it_tidies_up_erases_later_writes.md) took a lone marker to mean that the renames had ended.

**Fix.** The marker is renamed when they end, so its own name says so, and nothing is inferred from what is missing. It costs one rename.

**Test.** `test_a_lone_marker_does_not_mean_that_the_parts_are_in_place`, in `tests/test_resumed_restores.py`.
