# A backup that overlapped a restore called an absent transaction committed

*2027-01-09 · backups · fixed*

**Found by** an independent check of backups, 2027-01-09.

**How it showed.** A backup picked its time, and was held up while a later backup was restored. A cluster that was restored from it lacked a transaction's write, and said `committed`.

**Cause.** It read the restored outcomes as of the present. So it took the commits that the restore had added, and missed the mark that the restore had taken back.

**Fix.** It reads them as of its own time, as it does the collections.

**Cost.** None.

**Tests.** The script of this name, and `a_backup_inherits_nothing_from_a_restore_after_its_time`.
