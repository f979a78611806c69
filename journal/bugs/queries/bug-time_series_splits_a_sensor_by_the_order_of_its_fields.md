# A time series split a sensor by the order of its fields

*2027-01-09 · queries · fixed*

Found by the independent check of public reports, 2027-01-09. `{site, bay}` and `{bay, site}` were two series, so totals were split and deletes missed.

**Cause.** MongoDB sorts the names within a `metaField` as it inserts. Waybill did not.

**Fix.** `MetaField` sorts them, in the router, since the shard key may lie there. MongoDB 8.3 sorts neither a filter nor what an update sets, so nor does Waybill.
An upsert is sorted unless its own filter would then miss it, and a restore changes nothing. Where sorting changes the shard key it waits for the gate `SORTED_SERIES_KEYS`.

**Cost.** Measurements that are stored keep their order, so a writer whose order is fixed but unsorted has them apart from its new ones until they are rewritten. The changelog gives the step.

**Test.** `test_the_order_of_a_series_fields_does_not_split_it`.
