# The stalls in the tail

*2027-01-04 · storage · current*

**Problem.** Five groups could do 40,000 writes a second, but held a move p99 of 25 ms only up to 10,000. The median was
fine; some seconds were not. We suspected flushes of delaying log syncs, and the primary's one thread of being too busy.

All figures are from quiet 32-core virtual machines with one disk, on the main job at 25,000 writes a second unless it says
otherwise, in runs of 7 to 10 s made alternately. Each table is one machine. We timed every turn of every event loop and
every sync, and kept those over 3 ms.

## Is it the disk? Yes

With the data on tmpfs, 20,000 writes a second had a p99 of 9 ms, against 40 and 46 on the disk. But the slow turns went
too, 5 against 156, and a node's loop hardly touches the disk. We did not understand that for some time.

## Four wrong guesses

| | Move p50, ms | Move p99, ms |
|---|---|---|
| As it was | 10.6, 11.4, 7.1 | 52, 74, 27 |
| Entries applied on another thread | 7.5, 7.3, 5.7 | 61, 50, 57 |
| and the log grown 128 KiB at a time, not 1 MiB | 6.8, 7.6 | 36, 60 |
| and flushes written back 256 KiB at a time | 7.0, 7.0 | 41, 60 |
| and flushes held to 40 MiB/s | 7.9, 7.2 | 53, 61 |
| The smaller growth, with write buffers an eighth the size | 7.6, 6.8 | 48, 30 |

None moved the tail. Nor did keeping freed memory, turning huge pages off, opening every connection beforehand, or Reno in
place of BBR. The first two are kept for other reasons. The writer's thread takes a quarter off the median, since a reply now
leaves when its entry commits and not when the store has it; it did not raise capacity (39,700 a second against 40,300).
The smaller growth halves the number of long syncs that lay zeros down.

## The cause: one processor takes all the disk's interrupts

The slow turns were not blocked or preempted: they were on the processor. So we sorted a profile of the primaries by
whether each sample fell in a slow turn. Those that did had a third of their time in interrupt handling, with
`virtblk_request_done` among it. The disk has one queue. Eighteen members sync it thousands of times a second, and every
completion interrupts the same processor. This kernel does not count that time, so it thinks that processor as good as any,
and whichever primary lands there runs at half speed until it happens to move.

| | Move p99, ms | Writes per CPU-second |
|---|---|---|
| Any thread anywhere | 46, 25, 44 | 2,051, 2,225, 2,182 |
| Whole servers keep off that processor | 70, 58, 30 | 2,141, 2,147, 2,217 |
| Only their event loops keep off it | 15, 33, 29 | 2,201, 2,112, 2,215 |
| Whole servers keep off it; entries at least 1.5 ms apart | 18, 21, 16 | 2,314, 2,191, 2,342 |

The second row surprised us: the slow turns were gone, and the tail was worse. We take it that the processor now looked
idle, and drew the load generator's threads. Leaving the log's threads free to go there avoids some of that.

## Fewer entries

A fixed gap between entries would slow a lone client to 700 writes a second. So a primary rests only after an entry that
held four operations or more and took over 0.7 ms to commit, and then for a share of that time. Here event loops keep off
the processor, and so does `waybill bench` unless it says otherwise.

| Rest | Move p99, ms | Writes per CPU-second | Writes/s from 128 clients, flat out |
|---|---|---|---|
| None | 14, 17, 15 | 2,148, 2,143, 2,153 | 23,700, 24,700, 23,800 |
| **Half** | 17, 16, 15 | 2,305, 2,251, 2,282 | 20,900, 22,400, 21,800 |
| As long again | 18, 17, 17 | 2,341, 2,378, 2,332 | 19,300, 21,600, 20,500 |
| Half; the generator goes anywhere | 19, 18, 15 | 2,234, 2,238, 2,318 | |
| Half; everything goes anywhere | 32, 22, 28 | 2,209, 2,260, 2,188 | |

**Chosen: half, with event loops kept off.** It saves 6% of the CPU at peak, and holds the tail when the client is not ours:
with no rest, that gave the 15, 33 and 29 above. The price is a tenth of the throughput of a fixed number of clients that
each wait for their reply (4% with 24 of them). At 32,000 writes a second the p99 was 21 ms in all three runs.

Keeping off is done only for a disk with one queue, on a machine with twelve processors or more. A machine with one node
and a disk with a queue for each processor never had this problem.

## A check that changed

The simulator compares members' stores once they are level, and judged that by what each *node* had applied. A store can now
be ahead of its node's knowledge, so 32 seeds compared stores at different entries. Being level now also needs each store
to stand where its node says. Seeds and limits are as they were.
