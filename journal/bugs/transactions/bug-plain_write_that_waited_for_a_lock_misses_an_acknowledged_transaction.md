# A plain write that had waited missed an acknowledged transaction

*2027-01-10 · transactions · fixed*

**Found by** the independent check of the core, 2027-01-10.

**How it showed.** With no fault, `findOneAndUpdate` found no job in a queue that was never empty, and an ordered batch saw a later commit and not an earlier.

**Cause.** A write outside a transaction reads the latest versions, but waited only for what had been prepared when its request arrived. So it saw whatever was decided while it waited, and passed over what was only prepared, though that may have been acknowledged first.

**Fix.** Each statement of a batch has its own moment. If a search has waited, and its answer rests on a miss or on an order, and a later prepared write could change it, the group hands it to the router, which searches at one time. That path costs two more rounds, and only then.

Waiting again for the later ones was not built: beside steady producers there is always one, and a worker would never finish.

**Test.** `a_plain_write_that_has_waited_passes_over_nothing_that_was_prepared_meanwhile` in `crates/shard/tests/shard/prepared.rs`, and [the script](../../../tests/bugs/transactions/plain_write_that_waited_for_a_lock_misses_an_acknowledged_transaction.py).
