# No work of the store costs a group its primary

*2027-01-10 · storage · current*

**How we knew.** While [a reused `_id`](long-pasts.md) kept every member's writer busy, the deciding threads were idle and the primary could have served from its overlay. Yet the log showed a handover every five seconds, and clients had no primary for a minute.

**The cause.** A primary hands over after five seconds on one write to its store, if some backup's write in hand is under three seconds old. But members cut the same entries into different writes, so a store that is just as far behind
has often only begun its next one. And a new leader serves only once its store has every earlier entry.

| Option | Verdict |
|---|---|
| Never hand over for a store | It would bring back [the primary whose volume is frozen](../bugs/storage/bug-primary_with_a_stuck_store_keeps_the_lead.md). |
| Backups send their applied index | Not built. It is a new field, and so would wait for `finalize`. |
| A new primary serves from an overlay of the entries that its store lacks | Not built. Taking over reads the store in a dozen places. |
| **A backup reports trouble once an entry that its store lacks has been majority-committed for three seconds** | Chosen. It uses the flag that there was, and so also keeps the balancer from giving that member the lead. |

The test is `a_primary_whose_store_is_stuck_stays_while_its_backups_stores_are_as_far_behind`. If the primary *dies* while every store is behind, the group still waits for one to catch up.

## What the node's thread could wait for

These come from reading.

| Wait | Change |
|---|---|
| Compactions ran at a niceness of 19, and take the database's mutex and the block cache's, which reads need. Linux gives such a thread 1.5% of a contended processor, even while it holds one | A niceness of 5, which gives it a quarter. |
| Asking for a flush enters RocksDB's queue of writers, behind the write under way | The upkeep's thread asks. |
| RocksDB slows all writes at a stroke once 64 GiB of compaction is owed, and stops them at 256 | Each GiB that is owed counts as a file of level 0 in [the gradual slowdown](folding.md#slowing-writes). No store that large was tried. |
| The writer takes the mutex for each batch, to count files | Left. It holds up only the writer, and the holder now runs. |
| No one limit covers all the memtables | Left. Each table's own limit bounds the sum, and reaching it stops only the writer. |

We tried to provoke the first wait, and could not. A group shared three cores with nine spinning processes for 50 s, under inserts and with `cache_mib=16`, on a machine that was crowded besides. There were two runs of each.

| Niceness | Inserts | A read's p99, ms | Its worst | Elections |
|---|--:|--:|--:|--:|
| 19, in 0.4.0's optimised build | 472,000; 558,000 | 124; 111 | 205; 167 | 0 |
| 5, in a development build | 680,000; 628,000 | 75; 103 | 98; 167 | 0 |

So the change rests on reasoning, and cost nothing here.
