# A write in a full pool can use up its driver's retries

*2027-01-10 · transactions · fixed*

**How it shows.** A plain write that is [sent back from a full pool](../../decisions/full-pools.md) gives its application error 462, which the manual says that the driver hides. No such write was applied twice.

| Where | Failed |
|---|--:|
| [The script](../../../tests/bugs/transactions/crowded_write_is_sent_back_by_each_group_that_it_moves_to.py), through PyMongo, with no move | 0 of 9,838 |
| The same, while the collection is moved about | 3 of 25,144 |
| The `pools` workload, through the Go driver, under 16 faults and no move | 34 of 5,934, each within a second of a restart of everything |

**Cause,** from reading the code. Only a primary's memory says whether a write has been sent back before (`shard/src/schedule/plain_waits.rs`), so a recipient or a new primary sends it back again.
And nobody knows how many retries a fault has already cost. The Go driver retries until its deadline, but after an error 462 it allows only two retries in all.

The script's counts are too small to prove that the moves are what matters.

**Fix.** [No write outside a transaction is sent back](../../decisions/plain-writes-keep-waiting.md). That also closes `waiting_write_fails_without_adaptive_retries`, in which a driver had no retry at all.

**Tests.** Both scripts, `test_full_pools.py`, and the tests of `wire/src/pools`.
