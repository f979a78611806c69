# A time series that was restored before finalising stopped sorting for good

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09. It came with efb7737d, so no release had it.

**How it showed.** A sorted series was restored or migrated into a cluster whose upgrade was not finalised. Its writer's filter then found none of its history, and its sensor split in two.

**Cause.** While `SORTED_SERIES` was shut, `create` dropped the mark. It could not tell a new series, for which that is right, from a copy whose measurements had been sorted already.

**Fix.** The gate decides only the default. A restore's mark, or `keepMetaOrder: false`, is a demand, which is refused until the upgrade is finalised. `export`, `import` and `migrate` make that demand for a series that Waybill sorts.
Storing the mark early was rejected: a router of 0.3.0 would put unsorted measurements under it.

**Cost.** Such a copy waits for `waybill cluster finalize`. One that comes from MongoDB, or that is imported or migrated into 0.3.0 itself, is still made, and sorts nothing, as in that release.

**Test.** `a_series_that_must_sort_waits_until_an_upgrade_is_finalised`, `test_a_copy_of_a_series_sorts_only_if_its_original_did`, and the script.
