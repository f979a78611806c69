# Why long runs get slower

*2027-01-04 · storage · record*

**Problem.** [Ten minutes on data beyond the cache](ten-minutes.md) missed the p99 of 25 ms, the tail climbed from minute to minute,
and we did not know why. We had blamed compactions, and then history expiring. This time we measured each thread in each minute,
and profiled the primaries. All builds here lack link-time optimisation, and the virtual machines' hosts were shared: the same run on
the same machine had a p99 of 9.6 ms at one time and 17.7 at another.

## The cause: a primary's thread fills with reads from its own store

With data at four times the cache, about half of the documents that requests name are not in it. A primary then *loads* the
document from RocksDB, 1.4 times for each write. A load took 27 to 46 µs even from the kernel's page cache, and loads were 27% of
the thread, or 32% with `--wide`. The thread is three quarters full at 4,000 writes a second, so there is little to spare.

**Loads get dearer as the store ages.** Freshly loaded documents have no deltas. After four minutes the average load met 1.5, each in
whichever level it had reached, and the blocks that hold them had outgrown the block cache. Decompressing blocks took four times as much in the
fourth minute as in the first. Near a full thread, a few percent more work is a much longer queue, and a move waits in it up to nine times.

| `fb8c88d`, two groups on 8 cores, 7,000 writes/s, `--wide` | Minute 1 | 2 | 4 | 6 | 8 |
|---|--:|--:|--:|--:|--:|
| The primaries' own code, µs a write | 160 | 171 | 177 | 180 | 193 |
| Move p99, ms | 12 | 14 | 16 | 16 | 27 |

Total CPU hid this. A fuller thread takes larger turns, so its time in the kernel falls as its own rises.

**It is not history.** With `history_s=60` the curve had the same shape, and no step in the second minute. Nor did the Go job step
up when history expired, on eight groups whose data fitted the cache: its primaries took 612 to 651 µs a write in each of seven minutes. So
loads do not explain [the 60-group run that fell in its sixth minute](wide-at-the-peak.md), whose data roughly fitted. We did not reproduce that.

**We also had the page cache wrong.** Our 8-core machines' kernels evict pages that have been idle for about a minute, however much memory is
free. So runs that we took to be in memory read from disk, up to 60 times a second for each group by the fifth minute.

## What we kept

| Change | Result |
|---|---|
| One iterator, used again for every load | A load takes 31 µs in place of 36, and 15 in place of 20 if there is no such document |
| Small documents stay cached for longer | 16% fewer misses in a model of the job; most of the gain is in stock and pallets, which every move needs |
| A busy turn's documents are read ahead, on another thread | Below |
| Live blobs are moved only while a tenth of the blob files is garbage | The main job makes almost none, yet compactions had been reading 750 cold blobs a second from a slow disk |
| The log is written in whole pages | A reused segment that had left the page cache was read back, inside the commit. We saw the reads, and did not measure the gain |

**Reading ahead.** A turn of a busy primary begins with dozens of requests in hand. It first notes the `_id`s that they name and that are not cached,
and another thread loads those while it runs the first requests. Nothing waits or runs twice: rows that are late are read as before. The rows are
dropped whenever a write is reported as applied, since only the overlay makes up for their age. The simulator did not run it. [Workers](../decisions/workers.md) have since replaced it.

| One group flat out, 256 clients, run alternately | Without | With |
|---|---|---|
| Writes a second | 9,258; 6,830; 8,876 | 10,669; 10,514; 10,671 |
| With `--wide`, on another machine | 13,459; 13,696; 12,304 | 14,104; 13,487; 15,238 |
| Writes per CPU-second there | 5,325; 5,378; 4,888 | 4,890; 4,634; 5,209 |

It helps less with `--wide`, since it cannot foresee the documents that an index will name. At three quarters full it does little, and costs 1 to 3% more CPU.

## What we rejected

The settings ran beside the unchanged ones on one machine, and their figures are for one load.

| Idea | Result |
|---|---|
| 4 KiB blocks; no compression above the last level; HyperClock | No gain. Beyond memory, a run with the first two and the next two rows' settings read twice as many key blocks |
| Compacting level 0 at two files | 6% less, for a fifth more compaction |
| Whole indexes and filters, pinned | 13% less, but memory would grow with the data |
| S3-FIFO in place of LRU | In the model, from 7% fewer misses to 5% more. The busy documents change too quickly |
| Shorter turns, with transactions first | A p99 of 12.0, 10.0, 11.7 ms against 9.6, 9.8, 12.1. Not tried on a full thread |
| Parking every request that misses, for a pool to load | Not built. By our arithmetic, running it twice and waking the pool take back most of the saving |

## Ten minutes, after

Each row is one run, with no wrong answer. The first two are `d5ff3e1` on 8 cores: two groups at 8,000 writes a second, which is the target's load for each.
The others are the target itself, five groups at 20,000 on 32 cores, on processors without AVX-512.

| Move p99 in each minute, ms | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Two groups, `--wide` | 10 | 9 | 13 | 15 | 12 | 12 | 13 | 12 | 16 | 12 |
| Two groups, usual schema | 28 | 37 | 21 | 37 | 45 | 34 | 21 | 20 | 14 | 17 |
| Stolen by that machine's host, % | 1.7 | 3.4 | 0.7 | 4.7 | 4.7 | 1.7 | 0.9 | 0.4 | 0.2 | 0.5 |
| Five groups, before reading ahead (`c6ec791`) | 51 | 55 | 61 | 66 | 71 | 92 | 11,660 | 20,324 | 24,660 | 6,867 |
| Five groups, with it (`d5ff3e1`) | 61 | 37 | 48 | 55 | 46 | 58 | 56 | 21,668 | 34,506 | 120,000 |

**The target is missed, and by more than we had seen before.** On that machine all five primaries' threads were 93% busy or more from the first minute.
Reading ahead held the median at 12 to 23 ms for seven minutes, where it had gone from 15 to 46. Then both runs fell behind. Waits for
locks rose four to seven times, and a hundred thousand moves were run again. The first run was catching up at the end. The second was not, and 230,574
operations failed or never started. No range moved in either. We do not know what tipped them at nearly the same time. No older build ran on that machine,
so we feared that we had made things worse.

It was later shown that [handovers could feed each other](../bugs/replication/bug-equally_starved_members_pass_the_lead_around.md), but only among primaries that had under a third of a processor. These had over nine tenths, which excused their lateness in that build too.
So that is unlikely to be what tipped them. The runs' logs were not kept, and it is still not known.

## Old and new on one machine

We then ran `fb8c88d`, from before these changes, and `6480aa3`, in that order, on another machine that ran nothing else: a virtual machine with 32 AMD EPYC
cores without AVX-512, 125 GiB, ext4 and Linux 6.18. Neither build had link-time optimisation or the recorded profile, and each was driven by its own `waybill bench`.

    benchmarks/storage.py target/release/waybill --set cache_mib=256 -- --docs 1700000 --rate 20000 --threads 4 --seconds 600

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Old: move p50, ms | 32 | 8,290 | 15,167 | 16,202 | 19,407 | 26,629 | 31,482 | 35,648 | 42,729 | 120,000 |
| Old: move p99, ms | 24,045 | 46,194 | 54,201 | 42,550 | 47,074 | 62,816 | 70,823 | 78,840 | 87,642 | 120,000 |
| New: move p50, ms | 12 | 14 | 18 | 26 | 23 | 26 | 32 | 13 | 15 | 18 |
| New: move p99, ms | 36 | 43 | 52 | 64 | 56 | 61 | 72 | 45 | 38 | 48 |
| New: move p99.9, ms | 84 | 61 | 76 | 100 | 92 | 98 | 126 | 65 | 52 | 72 |

A move that never started counts as 120,000 ms.

| The whole run | Old | New |
|---|--:|--:|
| Writes a second | 18,163 | 19,984 |
| Writes per CPU-second | 1,364 | 1,457 |
| Move p99 and p99.9, ms | never finished | 57 and 90 |
| Operations that never started | 2,024,551 | 0 |
| Moves' retries, and the most attempts at one | 215,308; 37 | 1,119; 3 |
| Waits for locks a second, after the first minute | 2,142 to 3,438 | 398 to 815 |
| The busiest primary's thread | 98% or more | 98% or more |
| Stolen by the host, in the worst minute | 0.5% | 0.1% |

Neither gave a wrong answer, moved a range or read from disk. **So falling behind is not new.** The old build fell behind in its first minute and never caught up.
The new one kept up, but missed the 25 ms in every minute, with its busiest thread full. This is one run of each, and it does not show that the fall in the
eighth minute is cured: nothing since `d5ff3e1` was aimed at it. The seventh minute was again the slowest so far, and this time the eighth was better. We do not know why.

**Nor is the new build better at catching up.** On the same machine we offered 14,000 writes a second for 32 s, and twice that from second 5 to 15
(`--set cache_mib=64 -- --docs 425000 --rate 14000 --threads 4 --seconds 32 --burst 5 --timeout 30`). Nothing failed, and no answer was wrong.

| In the order run | Old | New | Old | New |
|---|--:|--:|--:|--:|
| Time that the machine's cores waited for the host, s | 149 | 6 | 20 | 161 |
| Writes a second in the burst's first five seconds, thousands | 17 to 24 | 25 to 27 | 19 to 21 | 19 to 21 |
| Move p99 of the run, ms | 22,875 | 9,401 | 8,562 | 21,404 |
| Moves' retries | 18,984 | 12,350 | 8,945 | 23,648 |
| Time to drain, s; the gate is 10 | over 17 | 12 | 10 | over 17 |

The host disturbed one run of each build, and those two had not drained when they ended. Of the other two, the new build's was the worse, by 2 s, though it began
faster: as its backlog grew, it fell from 27,000 writes a second to 19,000. One such pair cannot tell a regression from chance.

## What we would try next

1. **More groups than five on such a machine.** Half of its cores were idle, and a group has one thread. We have not run it.
2. **Find why a full cluster does not catch up**, starting from those waits for locks. The burst above shows much the same in half a minute.
3. **Read ahead through an index**, by naming a page's documents before fetching the first.
4. **Fold deltas into their document** when a compaction finds them beneath the horizon, so that a load costs the same at any age.
