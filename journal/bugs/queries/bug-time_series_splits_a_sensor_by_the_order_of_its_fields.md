# A time series splits a sensor by the order of its fields

*2027-01-09 · queries · open*

**Found by** the independent check of public reports, 2027-01-09.

**How it showed.** `{site, bay}` and `{bay, site}` were two series, so totals were split and deletes missed.

**Cause.** MongoDB sorts the names within a `metaField` as it inserts. Waybill does not.

**What failed.** b748f878 sorted them in the router, and was undone, since it did more harm than the bug. A collection that was zoned by its whole `metaField`
[stored new measurements outside their zone](../security/bug-upgrade_sends_a_time_series_out_of_its_zone.md), [an upsert passed a unique index](bug-upsert_of_a_measurement_passes_a_unique_index.md),
and a writer with one fixed order had its new measurements parted from its old.

**Not tried.** Sorting only in collections that are created with a mark, which backups would have to keep, and sorting their zones' bounds and upserts' filters too.

**Test.** The script, as an expected failure.
