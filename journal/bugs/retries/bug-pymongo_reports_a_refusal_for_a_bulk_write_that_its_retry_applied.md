# PyMongo reported a refusal for a bulk write that its retry applied

*2027-01-10 · retries · fixed*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** In an orderly restart, `MongoClient.bulk_write` of one `UpdateMany` was applied, and raised its first copy's refusal.

**Cause.** We gave `RetryableError` to a refused `bulkWrite` that had no number. PyMongo keeps such an error in the call's result although it tries again, and leaves out later batches.

**Fix.** That command no longer gets the label, so no driver repeats it. By its code, Node's would also have repeated a later copy whose reply was lost. The labels are now decided in one table, `crates/wire/src/labels.rs`.

**Cost.** Such a call fails at its first refusal, in all four drivers.

**Tests.** [The script](../../../tests/bugs/retries/pymongo_reports_a_refusal_for_a_bulk_write_that_its_retry_applied.py), and `a_router_that_is_stopping_leaves_a_driver_its_pool_and_serves_those_who_wait_for_it` (wire).
