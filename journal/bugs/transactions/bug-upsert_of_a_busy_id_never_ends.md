# An upsert never returned if its new `_id` or unique key belonged to a busy document

*2027-01-05 · transactions · fixed*

**How it showed.** By reading the loops that try again, and then in a test. Outside any transaction, an upsert that had to search several
groups matched nothing, and its new document had the `_id` of one that was being updated all the time. It should have been told of the duplicate.

**Cause.** A search that finds nothing must hold when the document is inserted, so the snapshot was fixed. The busy document had always
changed since then, which was a conflict, and the router searched again.

**Fix.** As for a sorted write: the insert queues and moves its snapshot, and if it moved, the search is made again at the new one. The
insert commits, or its error counts, only if that still finds nothing.

**Tests.** The two `an_upsert_…` in `crates/router/tests/router/livelocks.rs`. The first hung without the fix. The second passed, and shows
that two upserts of one `_id` still make one document.

**Cost.** None: the second search replaces a whole second try.

**Independent check.** Staged, on three groups with a failover: 3,762 upserts by `update` and `findAndModify`, of an `_id` that
two clients kept updating. Each was told of the duplicate, and there was one document at the end.

**A second independent check** found nothing. It read the second search against a reservation that fails in one group while another moves the snapshot, which is a conflict, and against a
retry, whose receipt is looked up before any error is final. The `promises` drill's `lookup`, `unique`, `many` and `twins` held
under storms, late routers, jumping clocks and removals (seed 50101, 373,450 operations).
