# Room for small writes beside a crowd on a large document

*2027-01-08 · transactions · current*

**The problem.** It was once seen that 200 clients on one 2 MB document held up another's small write for 9 s. To reproduce it, 200 threads
worked on such a document for 10 s, while one client incremented a small one in another collection of the same group. Every figure here is from a
32-core machine with a load average of 40 to 100, so only the large differences mean anything.

| The crowd does | Its operations | The small write: median, worst |
|---|---|---|
| `find` | 3,416 | 0.06 s, 0.27 s |
| A read and an update in a transaction | 630 | 0.01 s, 0.34 s |
| `$inc` | 7,631 | 0.24 s, 0.55 s |
| `$set` of all 2 MB | 616 | 0.78 s, 2.5 s |
| `findAndModify`, which returns it | 594 | 2.4 s, 6.2 s |

**A wrong guess** was that this was all one fair queue, since each of the last medians is near 200 over the crowd's rate, or below it. That explains `$inc`, which
waits for the thread. But in the last two rows each operation logs 2 MB, as a version or as a receipt, and so the overlay is always full. A full overlay
sheds every write, and a router's pause grows with the wait. So it is a lottery, in which the longest waiter has the fewest tickets.

## Options

A collection that has lately logged 256 KiB in one turn now stops sooner than the others (`shard/src/headroom.rs`). With `findAndModify`, in alternating runs:

| It stops at | The crowd's operations | Median | Worst |
|---|---|---|---|
| 64 MiB, like all | 1,421; 1,147; 461; 1,421 | 1.5; 1.6; 2.6; 1.1 s | 4.5; 6.6; 12.1; 1.7 s |
| 48 MiB | 1,109; 1,373 | 0.56; 0.51 s | 1.0; 0.9 s |
| **32 MiB, chosen** | 1,101; 960; 889; 1,439 | 0.27; 0.30; 0.31; 0.24 s | 1.0; 1.0; 1.3; 0.9 s |

With `$set` the worst went from 2.4 and 3.1 s to 0.4 and 0.6 s. What is left is the replication of the entries ahead. Half also leaves room when
one statement logs 16 MB. Any cost to the crowd was within the noise, which is wide. A bulk load has the lower limit too, and was not measured.

Not built: parking shed writes in order would be fair, but as slow as the crowd. Running each write to learn its size would cost a 2 MB update for each refusal.

**What it leaves.** A small write to the crowd's own collection still takes its chance with them. A crowd of transactions is not held to the lower limit.

**Test.** `a_crowd_on_one_large_document_…` in `crates/shard/tests/shard/effort.rs`.
