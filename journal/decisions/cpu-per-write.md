# CPU per write: the request path

*2027-01-04 · speed · current*

**How we knew.** With the baseline flat out, 56% of the servers' samples on an 8-core virtual machine were in the
kernel, and 23% in two functions that only switch and wake threads. No function of ours reached 1%. So the way to a
cheaper write is fewer, larger turns of each loop, and not faster code.

Each table is one 8-core virtual machine, running the variants alternately for 6 s each; figures are writes per server
CPU-second on the main job, with the move p99 in milliseconds. Machines differ, so compare within a table only.

## Leadership checks ride on entries: kept

There was nearly one check for every two writes, each with its own two messages and two wake-ups. An entry that is
proposed after a check begins, and commits, proves as much. So while entries are committing in under 4 ms, a check waits
for the next one. A plain read then takes about as long as a write under load; an idle or slow group checks as before.

## Backups sync on their own thread: rejected

Handing a sync to the log's thread and back costs two wake-ups, and a backup has nothing else to do meanwhile.

| | Flat out | 5,000 writes/s (another machine) |
|---|---|---|
| baseline | 2,099 (45); 2,069 (44); 2,234 (44) | 1,351; 1,240; 1,309 |
| checks ride | 2,277 (33); 2,102 (36); 2,068 (38) | 1,390; 1,270; 1,339 |
| and backups sync inline | 2,277 (35); 2,312 (35); 2,268 (37) | 1,343; 1,390; 1,432 |

We had guessed that riding would save 8% of the CPU. It saved perhaps 2%, and a fifth of the p99, which is why it stays.
Inline syncs saved 4 to 8%. But one long stall of a shared disk would then silence both backups, and their primary would
step down, where now it only waits. That is a poor trade for this product. The code is in `2f343a8`, removed by `5080c1c`.

## Fill a router's threads one at a time: kept

Each router thread has its own link to every node and batches only its own clients. On a 32-core machine, 2, 4 and 8
threads a router gave 2,768, 2,144 and 1,841, and the primaries, which pay for every small read and write on those
links, were what saturated. A fixed small number would cap a busy router, so at first a thread took 64 clients
before the next got any.

| Up to 4 threads | Flat out, 128 clients | 3,000 writes/s |
|---|---|---|
| dealt evenly | 2,609 (31); 2,605 (35); 2,365 (39) | 1,001; 1,078; 924 |
| filled in turn | 2,867 (28); 3,259 (24); 3,237 (27) | 1,080; 1,143; 1,218 |

On 32 cores that went too far: 128 clients on one thread of each router fell from 26,000 writes a second to 20,800, and
were no cheaper than on two. So the second thread now comes in at 32 clients, the third at 128 and the fourth at 288.
The cost: a few clients that each make a router work hard, with large sorts say, share one thread. Moving idle
connections between threads by measured load would fix that, and has not been built.

## The build and the allocator

| | Flat out |
|---|---|
| thin LTO | 4,041; 3,818; 3,798 |
| fat LTO, one codegen unit, and `panic = "abort"` | 4,238; 4,142; 3,931 |
| thin LTO, mimalloc returning memory only after 30 s | 3,559; 3,706; 4,102 |

Fat LTO is kept, for about 5%. It takes a release build from half a minute to two and a half; while profiling, set
`CARGO_PROFILE_RELEASE_LTO=thin` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`. Panics still unwind, since the simulator catches them.
Clearing fresh pages was 5% of a primary's time, and we guessed that the allocator was giving them back too soon. It
was not: that is memtables and caches growing.

## What is left

A primary's one thread limits a group. Its time was 31% kernel, 25% RocksDB (mostly finding a row's place in a
memtable), 9% allocator, 8% `shard` and 7% `document`. Entries have since been [applied on another thread](stalls.md).
