# A backup's own directory was not durable

*2027-01-05 · backups · fixed*

**How it showed.** Found by reading. A backup synced its files and `--out`, but not the directory above, so a power cut could
take the whole of it after the command had exited 0. An export synced no directory.

**Cause.** Nothing synced the directories that were made.

**Fix.** Each directory on the way to the last file is synced (`backup/src/directories.rs`).

**Test.** `test_every_new_directory_is_synced_into_its_parent` in `tests/test_tools_lose_nothing.py`, which watches the calls
with strace.

**Cost.** A few syncs for a backup, and for each file of an export. Not measured.

**Independent check.** Read, and found sound: the syncs follow the last rename, and reach every directory above. A backup into
four new directories was run; no power cut was staged.

**A second** read it again, and found nothing. No power cut was staged.
