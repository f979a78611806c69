# Copying ranges in large batches and small slices

*2027-01-08 · sharding · current*

The donor's slices and the fixed pace are superseded by [copies that give way](copies-that-give-way.md).

**Problem.** Beside live traffic a group [drained at 5 to 10 MiB a second](../measurements/growing-and-shrinking.md). The aim is 50, for at most half again on a transaction's p99.
A batch was 32 documents, so that no request waited long behind it. It then took two commits and a rest, one after another, so round trips set the pace.

## What was built

- **Slices.** A batch grows to a sixty-fourth of a second's pace. Each group packs or stores eight of its documents in a turn, for all its moves together (`shard/src/migration/turns.rs`).
- **Surveys likewise.** The routers' logs showed gaps of 2 to 10 s between moves, which we put down to choosing the next cut.
- **Overlap.** The donor packs one batch while the recipient stores the last, and crosses off only what it knows to be stored.

On a crowded machine, slices alone drained 18 MiB a second, and with the other two 29. Those two were not measured apart, and the second run had its files in memory.
Batches at first began at full size. Four tests that stop a small move part-way then found it already copied, so batches now begin small.

## Results

One idle machine with 32 cores and **one disk for all members**. Two groups grew to three and one was drained, under 2,334 writes a second, with `make quick` builds. One run each; every audit was clean.

    python -m benchmarks.moves target/quick/waybill grow drain --calm 6 --set cache_mib=128 -- --docs 750000 --rate 2334

| | Growing, MiB/s | p99 of the median second before and during, ms | Draining, MiB/s | p99 |
|---|--:|--:|--:|--:|
| Before, with 240,000 documents, from two groups to one | | | 8.5 | 11, 19 |
| Slices of 16 | 51 | 11, 47 | 46 | 11, 44 |
| **Slices of 8** | 55 | 11, 34 | 42 | 17, 30 |
| Slices of 4 | 46 | 12, 34 | 32 | 12, 29 |

**The pace is met for growing and nearly for draining. The p99 is missed: it doubles or triples.** The old pace missed it too. The pace runs to the last handover; a removal ended 5 s later, and after growing the donors swept for 17 s more.

We had reckoned that a request waits for one slice at most, so that small ones would cost next to nothing. That was wrong: going from 8 to 4 gained nothing. The cause of the rest is not traced. The suspects are:

1. The copies share log entries with live writes, and here three logs and three stores' flushes of them share one disk with every other member.
2. A megabyte is decoded and checked in one piece, by a router's thread that also serves clients.
3. A slice grows with the length of a turn.

Packing on workers, and sending files that pass by the log, were not built. The second would remove the first suspect.
