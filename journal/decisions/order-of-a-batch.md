# The order of a batch

*2027-01-08 · transactions · current*

**The problem.** In a transaction, `[delete a damaged pallet from warehouse 0, move a damaged pallet there]` deleted the pallet that
had just arrived. It needed no fault: only over 1,000 pallets in warehouse 0, or a stale route. An independent check found it
(`tests/bugs/ordered_batch_in_a_transaction_runs_out_of_order.py`).

A transaction's batch goes to all its groups in one round. A write that may change a shard key already ended its round, so that later
writes would see the document arrive. Nobody had asked what happens to an *earlier* write that comes back unrun.

## Every way in which a write runs late

| Path | Could a later write have run? | Could it tell? |
|---|---|---|
| Outside a transaction, ordered: a long search, a stale route, a change of key, entries of a global index, a missing collection | No. A round is for one group, which stops at the first write that it does not finish. | |
| In a transaction: a long search or a stale route | Yes, in another group. | Only in the next three rows. Otherwise the two touch documents with different keys, under any later route too. |
| … and the later one changes a key | | **Yes: the bug.** |
| … and the later one fails | | **Yes.** The earlier one was never run, so the reply left it out of its counts, or named the wrong first error. Found by this reading. |
| … and the range has gone to the later one's group | | **Yes**, if both insert one `_id`: the earlier is blamed for the duplicate. Usually the move is a write conflict anyway, but not if the snapshot is later than it. |
| A deferred write | It is answered at once, but only if the round has nothing for its group, and it changes no key. | No. |
| A global index's entries, in a transaction | They are posted beside the round. Nothing runs again. | |
| `updateMany`, and a write that searches | They run with no other write in flight. | |
| `bulkWrite` | Each run of one namespace ends before the next begins. | |

## Options

| Option | Cost | Verdict |
|---|---|---|
| One group at a time, as outside a transaction | A round trip for each change of group: about 800 for 1,000 inserts hashed over five groups, where there is now one. | No. |
| Abort when a write comes back after a later one ran | A long search comes back every time, so the batch would never commit. | No. |
| Hold back the departed document until the earlier writes have run | No extra round. But a document would be in no group while other statements search and move the snapshot. | No. |
| A change of key shares a round only with its own group's earlier writes | One more round trip, before a write that may change a key and follows one for another group. | **Chosen.** |

The costs are counted, not timed. `write/order.rs` now holds the rule and the queue. A failure ends the batch at its own place, so earlier
writes still run. A duplicate in a group where a later write ran first becomes a write conflict. If a document departs where the router
had ruled that out, the transaction fails, since the guess at which updates may change a key is all that the rule rests on.

**Wrong guesses.** At first any write that would enter such a group was a conflict, since that seemed all but unreachable. An older test of a lost
reply reaches it, and rightly expects a commit. An upsert whose filter can match no key seemed a way to depart without naming the key. It has no group, so it always
searches, alone. An upsert under a key such as `_id.a` is now counted as one that may depart, to be safe.

## Checks

- `crates/router/tests/router/batches.rs`. Its first two tests failed before the fix.
- `tests/test_ordered_batches.py` replays 80 batches that MongoDB 8.3 answered. The last release fails both of its runs in a transaction.
- The simulator's `MANIFEST_SEEDS`. With `Rule::ChangeKeyInOrder` off, which is the old bug, between 0 and 4 of the first 40 failed, as other changes
  shifted their timing. With it on, the first 200 pass.

**What else those seeds found.** In one, a change of shard key was still waiting 10 s after the faults had ended. It was waiting for a move, as it may, but the move's
router had given up during the catalog's election. The donor called the move carried for 15 s more, so nobody resumed it. That router now tells the donor
(`RouterMessage::GaveUp`). It takes an `election_wait` of under 15 s to matter, and the default is 30.
