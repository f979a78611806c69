# Each segment of an archive listed the whole ledger

*2027-01-10 · backups · fixed*

**Found by** a study of Waybill at size.

**How it showed.** With six minutes' worth of the peak in the ledgers, the last restorable second was 20 to 33 s old.

**Cause.** Nothing recorded which outcomes had changed, so each segment listed them all.

**Fix.** Each group keeps a log of its changed blocks: see [the decision](../../decisions/following-the-ledgers.md).

**Test.** `tests/test_archived_outcomes.py` and `outcome_logs.rs` among the router's tests, which count blocks, and [the script](../../../tests/bugs/backups/each_segment_of_an_archive_lists_the_whole_ledger.py), which counts bytes.
