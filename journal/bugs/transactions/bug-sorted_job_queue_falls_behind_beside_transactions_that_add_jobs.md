# A sorted job queue fell behind beside transactions that added jobs

*2027-01-10 · transactions · fixed*

**Found by** the independent check of [the fix for writes that wait](bug-plain_write_that_waited_for_a_lock_misses_an_acknowledged_transaction.md), 2027-01-10.

**How it showed.** Workers took a third as many jobs as on 0.5.0. No release had this.

**Cause.** Any newly prepared job sent the search to the router, even one at the queue's far end.

**Fix.** Only a prepared document that sorts no later than the one found does.

**Test.** `a_sorted_write_that_has_waited_heeds_only_the_later_prepares_that_could_come_first` in `crates/shard/tests/shard/prepared.rs`, and [the script](../../../tests/bugs/transactions/sorted_job_queue_falls_behind_beside_transactions_that_add_jobs.py).
