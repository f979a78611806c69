# Long turns were taken for a slow disk

*2027-01-08 · limits · fixed*

**How it showed.** `test_large_transactions_that_commit_at_once_leave_the_primary_time_to_lead` saw an election on a crowded machine.
All figures here are from a shared machine of 32 cores, at a load of 90 to 120.

**Wrong guesses.** That recent changes had lengthened the primary's turns, or that it was starved past the election timeout. A preloaded
library timed each thread between its calls of `epoll_wait`. Run side by side, in runs without an election the longest turn had 195 and 201 ms
of processor time before those changes, and 207, 235 and 314 ms after. But the old build changed its primary in 4 runs of 6, and the new in
3 of 6. None of the seven was a timeout: each was a handover, with `slow_disk=true`.

**Cause.** A sync was timed from the start of the turn that issued it to the start of the one that heard of its end. Here turns take
300 to 900 ms by the clock. A busy thread is excused only if it gets a third of a processor, or else for sixteen of its waits.

**Fix.** The log's thread times its own jobs. The ring does not say when a write ended, so one that is found finished at the end of a turn
counts only until it was last seen running. One that ends while the node's thread sleeps counts in full.

| | Before | After |
|---|---|---|
| The test, six at once on six cores, side by side | 6 of 6 failed | 0 of 6 failed |
| `slow_disk_of_primary`: seconds until a successor | 2.7 to 8.1 | 3.1 to 7.7 |
| `starve_primary`: the same | 0.9 to 9.9, and once over 10; median 4.2 | 4.0 to 6.4; median 4.7 |

**Cost.** A starved primary could be relieved early, by being blamed for its disk. That now falls more to its late echoes.

**What is left.** `waybill_log_write_seconds` now has the same lower bound, so it reads low when a write ends during a turn. A turn of 300 ms that gets under
a third of a processor can outlast the election timeout.

**Tests.** `a_long_turn_is_not_taken_for_a_slow_disk`.
