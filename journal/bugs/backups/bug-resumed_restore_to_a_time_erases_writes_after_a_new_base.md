# A resumed restore to a time erased writes after a new base

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to archives and restores, 2027-01-09. The same command, run again, started afresh and erased what applications had written.

**Cause.** A run knew its backup by the sum of the manifest, which lists files. An archive gives one time in other files once it has a later base.

**Fix.** A backup is named by what it holds: its time, and its collections' names and identities. A marker of 0.3.0 is still known by the sum.
`--to-time latest` had the same effect if the archive had moved on. It now refuses while a restore to another time has begun to open collections, and names that time.

**Tests.** `test_one_time_is_one_backup_whatever_its_files` and `test_a_later_latest_does_not_replace_what_an_unfinished_restore_has_opened`, in `tests/test_resumed_restores.py`.
