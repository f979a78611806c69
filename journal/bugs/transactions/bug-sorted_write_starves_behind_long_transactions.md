# A sorted write starved behind a run of long transactions

*2027-01-05 · transactions · fixed*

**How it showed.** Each transaction held the first job of a queue for half a second and sent it to the back, and the next had its own job by then.
A sorted `findAndModify` never returned.

**Cause.** The write [gives its right of way back](bug-right_of_way_waits_for_idle_transactions.md) while it is queued for a lock, so the next transaction always got ahead of it.

**Why some transaction must be aborted.** At every moment, the first job has been written by an open transaction. The write may not take another job, nor this one from under a
holder that may have read it. Nor does it help to hold the next transaction back, even from matching documents only. Its client may be the one that has yet to commit the last, as in the script, and then all three wait
for each other until one times out.

**Fix.** Once the write has asked for the right of way, its statements carry the time of that (`wounds_from`). A group wounds any open transaction that is no older, and holds a lock that
the write is queued for. The older ones are waited for, but they are finitely many. The victim's rerun keeps its age, so only writes that were already starving can wound it again.

**Test.** `a_sorted_write_wins_though_each_transaction_has_its_document_before_the_last_lets_go`, in `crates/router/tests/router/livelocks.rs`, which fails without the fix.
The script allowed no abort, so it was [replaced](../../reviews/changed-tests.md#sorted_write_starves_behind_long_transactions).

**Cost.** A field in a transaction's `Write`. A running transaction can now get `TransientTransactionError` for the sake of a write that had been losing for 5 s when it began. Nobody waits longer.

## Independent check

The write still starved if each transaction was *prepared* between its search and its lock, and took 0.4 s to decide. It could not wound that one, and gave its right of way back, so the next began.
Now a group does not report such a write as queued until the decision is overdue. The collection's writers may wait a second for that, as they do behind its search.
`and_though_each_is_prepared_between_its_search_and_its_lock` fails without it.

By reading, the wound itself is sound. It is the ordinary abort, so a lease is honoured, a share is withdrawn, a deferred write is refused, and a prepared holder is left alone. Routers follow the fastest clock,
so a wrong one shifts only who counts as later. It takes a right to write the collection, with which one could hold its documents anyway. Nor can it starve a transaction, since the write wins by it.

On real processes, three such writers ran for two minutes against overlapping transactions, of two groups, that incremented their job or read and replaced it, while 8 primaries were killed. All 60 writes ended
within 5.9 s, no transaction ran more than twice, and the counts were exact in 2,067 snapshots and at the end.

Another check read `keeps_right_of_way`, and found no fault. It changes only what is reported of a wait, and who may wound the waiter. It ends when the holder is doubted, which is at once for one that a new primary has inherited or whose router has died.
