# A cluster restored with many sessions needed the catalog for good

*2027-01-05 · backups · fixed*

**How it showed.** By reading. If a restored backup had over two million sessions, every transaction and retryable write asked the catalog whether it was
[a replay](bug-restored_transaction_commits_again.md), and so waited for its elections, for the life of the cluster.

**Cause.** A router kept each session's highest number in memory, and past that many it kept none.

**Fix.** The rest go to a scratch file, in sorted pages of 4 KB (`router/src/replays/highest.rs`). The catalog lists them in order, so pages are only appended, and the last session of each is
kept in memory. If the file cannot be written or read, the router asks the catalog, as before. After a failed write it loads them again a minute later.

**Test.** `sessions_that_do_not_fit_in_memory_need_no_catalog_and_a_broken_disk_forgets_none` has room for 10 sessions and restores 600. It fails if none goes to the disk. No run had two million.

**Cost.** Only past two million sessions: 24 bytes of `query_disk_mib` and a tenth of a byte of memory for each further one, and a few reads of a page for each numbered write. Not measured.

**Independent check.** By reading; nothing was found. A session that is both in a page and in memory gets the higher number. A failed read or write, and a summary that is being replaced, each send the router to the catalog.
