# A restore killed as it tidied up erased later writes

*2027-01-09 · backups · fixed*

Found by the independent check of the fixes to archives and restores, 2027-01-09. If an application had since replaced one collection, the next run started afresh.

**Cause.** The note that the renames had ended is dropped before the marker. With no note and a changed id, the run was taken to have been given up.

**Fix.** A marker that is alone in the staging database means that the renames have ended. It costs one listing. Dropping the marker first would not do, since the next run would then always start afresh.

**Test.** `tests/bugs/restore_killed_as_it_tidies_up_erases_later_writes.py`.
