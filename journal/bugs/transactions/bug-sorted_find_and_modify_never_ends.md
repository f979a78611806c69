# A sorted findAndModify never returned while its first document was busy

*2027-01-05 · transactions · fixed*

**How it showed.** Outside any transaction, beside three short transactions or one plain update every 10 ms on the first document in its
order, the command searched again for as long as its client waited.

**Cause.** It searched, and then wrote in a transaction whose snapshot could not move. So any write to the document since the search was
a conflict, even the one that it had queued behind.

**Fix.** The write queues, and moves its snapshot, as an unsorted one does. If it moved, the search is made again at the new snapshot while
the lock is held. Only if that finds the same document does the write commit, or its error count. The router vouches for the transaction
meanwhile, so the search may be long, and reports it if it stalls, so that the lock does not wait out another group's election.

A write may still find that each document is taken, or put further down the order, before it can lock it. At first it failed after
60 s of that, which broke a promise. Now it [is given way](bug-overtaken_write_gets_a_conflict.md).

**Tests.** The `a_sorted_write_…` in `crates/router/tests/router/livelocks.rs`.

**Cost.** A busy first document is locked for the length of one search.

**Independent check.** Two of the tests fail on the code before it; the third guards the answer, and passed then too. An upsert still had the
same fault, and was [mended](bug-upsert_of_a_busy_id_never_ends.md).
A second check read `still_finds` against a retry that races its original, and against twins, and found no wrong answer: the receipt is still
voted on last, and a twin is named by its shard key in both searches.
