# Scans and bulk loads beside live traffic

*2027-01-04 · storage · current*

**Problem.** A node has one thread, and a long request gave it back after 1,000 rows, which takes about 5 ms. That
sounds short, but a move makes many trips to its groups and waited out a turn on each.

`benchmarks/storage.py --beside` runs the main job at 5,000 writes/s on 400,000 documents, while one pymongo client
repeats something else for 8 s. Below is the move p99 of the median second, in ms, from three alternate runs on an 8-core
virtual machine, and how long the other work took. The later build also has blob files and other changes of that hour.

| Beside | Before | After | Its own time, before and after |
|---|---|---|---|
| nothing | 4.6; 7.2; 5.8 | 5.7; 6.8; 7.7 | |
| `countDocuments` of 200,000 | 39; 34; 37 | 7.9; 8.3; 8.3 | 0.2 s, 1.5 s |
| an unindexed query of them | 40; 35; 40 | 8.3; 11.2; 7.5 | 0.2 s, 1.6 s |
| reading out 60,000 documents | 33; 31; 35 | 15; 11; 11 | 0.8 s, 1.3 s |
| building an index | 29; 22; 25 | 8.9; 10.1; 8.1 | 0.6 s, 2.4 s |
| `insertMany` of 10,000, to one group | 107; 70; 78 | 10.6; 8.2; 10.2 | 0.4 s, 2.8 s |

The worst single second went from 260 ms to 50.

**What we tried**, one run each, beside the count and the inserts:

1. *Turns of 128 rows:* 16 and 39 ms. Long work still took all the time that was left, and the disk with it.
2. *Turns of 125 rows, then a rest until 2 ms had passed:* 18 and 12 ms. The count's turns were probably still about half
   of the thread's time.
3. *Turns of 63 rows in the same 2 ms.* Kept.

**The rule** (`shard/src/turns.rs`). Turns are short for 100 ms after any live request, and a rest follows a turn only if
a live request has been served since the last one. So a load into an idle cluster runs flat out. A search rests only after
its first 2,000 rows and a batch after its first 32 statements, so that ordinary queries are not slowed. Transactions
never rest, since they may hold locks.

**The price** is in the last column. On a busy group, all long work together gets about 30,000 rows or 3,500 inserted
documents a second, however much CPU is idle. The core reads no clock, so it counts rows and not time: a turn of cold
reads from a slow disk is longer than it thinks.
