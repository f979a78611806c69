# A transaction that was called aborted committed after a restore

*2027-01-10 · backups · fixed*

**Found by** the independent check of retries' fixes, 2027-01-10. 0.5.0 has it too.

**How it showed.** A recovery job was told `aborted`, and paid an invoice itself. After a backup and a restore, the stalled worker woke and committed under that ID. Its status became `committed`.

**Cause.** `aborted` rests on the catalog's fences. [A standby carries those](../standby/bug-aborted_transaction_commits_after_a_planned_switch.md), but backups and archives had only commits.

**Fix.** A backup lists the fences once it has picked its time. An archive lists them with each whole listing, and each segment has those that have changed. Their `_id`s end in their bits, so an older state never replaces a newer.
The restore of a lost group leaves them out, since it would take them for commits and bar each session's lower numbers.

**Cost.** A backup or a base reads the catalog once more for each 500 documents of fences, and a restore stores them.

**What is left.** Fences are listed only once the upgrade to format 33 is finalised, so an archive gains the earlier ones with its next base. An ID that was called aborted after the restored time may still commit, as all else from then is forgotten.

**Tests.** [The script](../../../tests/bugs/backups/aborted_transaction_commits_after_a_backup_is_restored.py), and those named `test_an_id_that_was_called_aborted_...` in `tests/test_restored_outcomes.py` and `tests/test_archived_outcomes.py`.
