# A long batch's receipts are read a row at a time

*2027-01-08 · storage · current*

**Problem.** [A fixed bug's script](../bugs/limits/bug-long_batches_receipts_depose_a_primary.md) saw three elections on an overloaded machine, and on a quieter one another user's write waited 7.4 s.

**Cause.** It was the thread, not the log. A profile of `f7cc7526`'s nodes during the repeats had 38% in building a session's map of receipts, 16% in dropping one, and most of the rest in reading and decoding
them. In memory a receipt takes about 80 bytes, so 24 batches of 100,000 were three times their cache, and a repeat of one statement nearly always read a whole batch again. The earlier fix
gave the backups a turn between two such reads. It made none of them cheaper, and everyone else queued behind 240 of them. We did not reproduce the elections. That a starved machine stretched those turns is still only likely.

| Option | Verdict |
|---|---|
| A larger cache | Not built. It only takes more batches. |
| Keep runs of equal receipts as one | Not built. It passes the script, but not a batch of upserts. |
| Let other users pass such requests | Not built. The batches would go on starving each other. |
| Store a summary beside the rows | Not built. It would spare a new primary its one reading of each batch, but must be rewritten at every slice. |
| **Keep each row's first and last statement, and read a row when it is named** | Chosen (`shard/src/ledger/receipt_rows.rs`). It is 12 bytes for each slice of a batch, and nothing stored changes. |

| One run each, on a shared machine with a load of 30 and then 50 | `f7cc7526` | After |
|---|--:|--:|
| Sending the 24 batches | 114 s | 81 s |
| The other user's longest wait | 4.5 s | 0.2 s |

`a_repeat_reads_only_its_own_receipt_however_many_long_batches_there_have_been` is the test.

**What is left.** A new primary reads each such batch whole, once, in one turn.
