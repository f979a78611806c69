# A restore showed a redefined view empty

*2027-01-09 · backups · fixed*

**Found by** an independent check, 2027-01-09. A view that had changed since the backup gave no documents, and no error, during `--drop`.

**Cause.** It was dropped, and then created.

**Fix.** It is redefined in place, as an import does it. One whose collation has changed, or whose `collMod` is refused, is still missing for a moment.

**Test.** [The script](../../../tests/bugs/backups/restore_drop_shows_a_redefined_view_empty.py), which `make test` runs.
