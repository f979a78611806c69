# `readSnapshot` showed what a view hides

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** A collection was renamed, and a view took its name. The view's reader sent `readSnapshot` with a time from before the rename, and got whole documents.

**Cause.** The command reads whichever collection had the name at that time, as a backup must. It asked only for `find` on the name.

**Fix.** It also takes the right to back up, as `holdSnapshot` and `listSnapshot` do. Asking for `find` on the whole database was considered, and is not enough: the collection may have
been renamed into another. It costs nothing.

**Test.** `test_only_a_backup_reads_what_a_name_once_held` in `tests/test_disclosure.py`.
