# After a loss, restoring chosen collections let a write apply twice

*2027-01-09 · backups · fixed*

**Found by** an independent check of restores, 2027-01-09.

**How it showed.** `restore --collection` brought back an increment of 100, and a late copy of that write made it 200.

**Cause.** After a loss, a partial restore sent only the outcomes that are certain. That left out the possible ones, and the document that says how sessions are named.

**Fix.** It sends all but the marks of erasure, and still calls none certain.

**Cost.** An ID that is only possible in the backup is unknown afterwards, as after any other restore.

**Test.** The script of this name, which `make test` runs.
