# Where the 8% went, and six ways to a cheaper write

*2027-01-04 · speed · current*

**Problem.** Through the Go driver a write had become dearer than at `c70145b`, by 8% in three noisy runs. We also wanted 7 times
MongoDB's writes per CPU-second, up from 5.6.

Unless it says otherwise, a figure is from five groups and two routers on a 32-core AMD EPYC virtual machine, under the Go job flat
out for 6 s. Builds have no link-time optimisation, and each table's variants ran alternately, three times each.

## It was 4%, and in no one place

| µs a write | Routers | Primaries' threads | Logs, and backups' threads | Writing the stores | Writes per CPU-second |
|---|--:|--:|--:|--:|---|
| `c70145b` | 188 | 197 | 96 | 35 | 1,917; 1,949; 1,928 |
| `fb8c88d` | 200 | 214 | 98 | 27 | 1,849; 1,866; 1,846 |

We expected one culprit, and subtracted one `perf` profile from the other, both at 6,000 writes a second on 8 cores. No module of
ours had gained more than 1.1 µs a write. The most was in small calls that were not inlined, such as thread-local counters,
closures and nested futures: 7 µs in routers and 7 in primaries. The rest is a few tenths each for filters and updates in
routers, the table of requests in flight, and the listing by shard key. All of it does something that we want.

## Optimising from a profile: kept

Flat code with many small calls is what this is good at. `scripts/record-profile` runs `waybill bench` against a build that counts its
branches, and `make build` uses the result. We measured with the Go job, whose schema and statements it was not trained on. These
are means of eight runs on two 8-core machines, with two groups and with link-time optimisation.

| | Without | With |
|---|--:|--:|
| At 5,000 writes a second: µs of a primary's thread for a write | 171 | 158 |
| Writes per CPU-second there | 2,084 | 2,165 |
| Median move there, ms | 5.0 | 3.8 |
| Flat out: writes per CPU-second | 3,988 | 4,094 |

**That is 3 or 4%, about what was lost, and 8% of the thread that limits a hub.** We had guessed twice as much. Hosts were noisy, and the
new build was cheaper in only 8 of 16 pairs; but its primaries were in 14. A quicker loop sleeps more often, and gives some of the gain back.

The costs are a 450 KB file in the repository, and recording it again: one new dependency renames all of a crate's functions, and
those then lose their gain without a warning. Functions that the recording never ran are left out, so that they are not compiled as
cold. A `$group`, a sort, a regular expression, `updateMany`, a bulk insert and an index build were no dearer, within a crowded machine's noise of a third.

## Five that lost

Nearly half of all samples are in the kernel, and 17% in just switching and waking threads. So most ideas were about wake-ups.

| | Writes per CPU-second | Writes a second | Median move, ms |
|---|---|--:|--:|
| As it was | 1,849; 1,866; 1,846 | 16,300 | 8.5 |
| Busy loops turn at most every 250 µs | 1,912; 1,888; 1,916 | 14,000 | 11.4 |
| Or every 500 µs | 2,002; 2,087; 2,025 | 11,900 | 14.7 |
| The log is written with `O_DIRECT` | 1,849; 1,816; 1,843 | 16,400 | 8.6 |
| Our threads do not preempt others (`SCHED_BATCH`) | 1,934; 1,938; 1,913 | 16,100 | 8.3 |
| One thread in each router | 2,026; 2,173; 2,084 | 14,000 | 12.4 |

- **Resting between turns**, as a network card moderates interrupts (`ad94134`, removed in `8740b97`). We expected a quarter. But the rest is itself
  a sleep, and clients that wait longer send less. At a fixed 18,000 a second, 500 µs saved 12% and took the median move from 11 ms to 20.
- **`O_DIRECT`** still sleeps twice, for the write and for the flush. The page cache was never the cost.
- **`SCHED_BATCH`** saves 9 µs a write when only the log's thread has it, and we do not know why. On 8 busy cores two runs of six then had a
  p99 of 21 and 32 ms, against 14 at worst without. A commit should not wait for another program's time slice.
- **One backup syncs on its own thread** (`68e82d1`, removed in `0009825`). [Both doing so](cpu-per-write.md) was rejected because one stall of a shared
  disk would silence both. With one, the saving was 7 µs of 530, which does not pay for a second way to run the log.
- **Fewer router threads** is the largest saving: at 18,000 a second, 4, 3 and 2 threads cost routers 259, 231 and 188 µs a write. But two are
  then 85% busy, with a p99 of 28 and 30 ms against three's 21 and 22. Moving connections between threads by measured load would take that saving only when it is
  free. It is not built, since a burst would find too few threads.

We also tried, with one quiet run each, huge pages for the program's code (1,876 against 1,869) and pinning each loop to a core (1,727,
and a p99 of 206 ms at 18,000 a second). Holding entries 2 ms apart gave 2%, and sending to the second backup every 25 ms nothing.
`Forget` already rides with other requests, and `Decide`'s entry and reply with later ones.

## The highest rate: the generator was the limit

At 18,000 writes a second the move p99 was 450 to 800 ms, nearly all from the first two seconds, in which 24,000 to 32,000 requests waited for a connection.
`--connections 1000` changed nothing. It set the driver's `minPoolSize`, and **that opens ten connections every ten seconds**. So no
run had ever had a warm pool. The job now opens them itself, by holding pings until each has its own.

That left a p99 of 24 and 36 ms, with every other second slow. The generator collected its garbage every two seconds, on all 32 cores.
Allowed 16 or 12, it gave 20 and 21 ms, in one quiet run each; `make bench` now allows it half the machine. **Neither is a gain in the server.** An
application that starts at that rate from an empty pool will still have two slow seconds.

## What we would try next

One round of `154fefa` gave 6.2 times MongoDB's writes per CPU-second, and a highest rate of 15,000: [both short](../measurements/earlier-builds.md#against-the-targets).
The same write costs 530 µs here and 270 with two groups on 8 cores that are all busy, where threads seldom sleep. At 3,000 writes a second it costs
1,400, with 22 switches between threads. So the bottleneck is sleeping and waking, which code cannot be tuned out of. Next would be one process for
all of a machine's members, with a few loops and one log between them, and routers' threads that follow their load.
