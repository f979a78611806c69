# An import with `--shard-key` stored a file's repeated `_id`s

*2027-01-09 · backups · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** It kept them as twins, and exited 0.

**Cause.** [Twins were admitted](bug-import_refuses_the_twins_of_its_own_export.md) under any shard key, and not only under the dump's own.

**Fix.** With that flag they are duplicates again.

**Test.** The script, which `make test` runs.
