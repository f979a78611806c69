# A time series splits a sensor by the order of its fields

*2027-01-09 · queries · fixed*

**Found by** the independent check of public reports, 2027-01-09.

**How it showed.** `{site, bay}` and `{bay, site}` were two series, so totals were split and deletes missed.

**Cause.** MongoDB sorts the names within a `metaField` as it inserts. Waybill does not.

**What failed.** b748f878 sorted them in the router, and was undone, since it did more harm than the bug. A collection that was zoned by its whole `metaField`
[stored new measurements outside their zone](../security/bug-upgrade_sends_a_time_series_out_of_its_zone.md), [an upsert passed a unique index](bug-upsert_of_a_measurement_passes_a_unique_index.md),
and a writer with one fixed order had its new measurements parted from its old.

**Fix.** A time series that is created at format 31 (`SORTED_SERIES`) has a mark among its stored options, and only such a one sorts (`document/src/series.rs`). So no stored measurement or zone changes its meaning.

- The router sorts an insert, and `Update` sorts whatever it makes, so no upsert passes a unique index.
- MongoDB 8.3 sorts neither a filter nor an update, and has no upserts there. Waybill sorts a filter's equalities too, or an upsert would insert each time, and a writer with one fixed order would find nothing.
  A join's are left, since a batch compares its candidates again, and would disagree with a single search.
- Sorting a zone's bounds was weighed, and is wrong: `{region: "eu", device: MinKey}` to `{region: "eu", device: MaxKey}` would become every key. Such a bound is refused.
- The mark is not listed, since mongorestore would give it to MongoDB. A backup has it, and `export`, `import` and `migrate` pass on its absence as `keepMetaOrder`.

**Cost.** A time series from 0.3.0 keeps the old behaviour until it is copied into a new one. In a new one, `{lng, lat}` is swapped, as in MongoDB; so it is if mongorestore makes an old one anew.

**Test.** `test_the_order_of_a_series_names_does_not_split_it`, and the one after it.
