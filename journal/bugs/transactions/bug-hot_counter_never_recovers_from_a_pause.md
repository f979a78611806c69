# A busy counter never caught up after a pause

*2027-01-05 · transactions · fixed*

**How it showed.** A counter carried half of its capacity over 10,000 connections. After a pause of 3 s, fewer moves committed than were
offered, for as long as the load lasted.

**Cause.** Each step of an increment went through all the others that shared its document: admitting it, finding its share, waiting for its
turn, releasing its lock. A backlog made the thread slow, and the slow thread kept the backlog.

**Fix.** No step goes through the crowd. A document keeps the sum of its pending terms and their tightest bounds (`Totals`), and has its
shares, their turns and its lock's holders in order. A writer behind more than 256 holders gets no notice, since that looks at each.

**Tests.** `an_increment_and_its_decision_are_no_more_work_in_a_crowd_of_thousands`, in `crates/shard/tests/shard/prepared.rs`, and
`totals_agree_with_trying_every_order`, in `crates/shard/src/increment.rs`.

**Measured**, on a machine that was very busy with other work, so only the ratios mean anything. With `waybill bench --workload hot --rate 0`,
a commit took the busiest thread 2.8 times as long with 10,000 clients as with 128 before the fix, and 1.3 times after it.

The script was run once before the fix, and showed the bug. It was run four times after it. Two passed. Two could not tell, because the
machine's capacity had halved during the run: one of those had caught up, and the other was 12 s behind, with no more capacity than it was
offered. It passed again [at 2798367](../../reviews/checks-of-the-last-round.md#repeated-on-2798367).

**Independent check.** `Totals` was read against the old rule for guards and overflow, and no difference was found. The script was run twice more, on 32 cores that others were using. Both passed,
with no move failed and no backlog at the end.

| Load average | Capacity before, after | Offered | Committed 30 to 50 s after the pause | Reruns |
|--:|--:|--:|--:|--:|
| 71 to 75 | 1,524, 2,720 | 761 | 762 | 1,633 |
| 37 to 40 | 4,728, 5,335 | 2,364 | 2,334 | 8,205 |

**Dismissed.** `review_waiter` was suspected of going through every holder for every waiter. Only the first eight writers do, it counts as
effort, and readers do not. With `prepared_increments_freeze_the_new_primary` raised to 10,000 prepared increments and 7,000 readers, the
group went 0.6 s without a write after its primary was killed.

**Cost.** None known. About a fifth of attempts are still run again with 10,000 clients at full speed.
