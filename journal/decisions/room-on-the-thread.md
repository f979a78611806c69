# Room on a primary's thread, and cheaper backups

*2027-01-04 · speed · current*

**Problem.** The group that holds a hub had its one thread 82% busy at peak. We also wanted more writes for a CPU-second
through a stock driver. A profile of the Go job was flat: half was the kernel, and no function of ours reached 1%.

## Sockets on a second thread: rejected

We guessed that sockets were two fifths of the thread, and that moving them would take it to 50%. `dce54b6`, removed in
`20e4ced`, has another thread write the sockets whenever four or more have output and more input is waiting.

| One group, 12 routers | One thread | Two |
|---|---|---|
| At 7,000 writes a second, 8 cores: µs of the core's thread for a write | 106, 106, 102 | 101, 98, 99 |
| Flat out, 32 cores: the same | 67, 57, 56 | 60, 54, 54 |
| Writes a second there | 14,990, 17,639, 17,901 | 15,909, 17,799, 17,566 |

It adds no capacity, and the second thread costs 5 to 12 µs a write. **The guess was wrong because a busy thread is not a full
one.** At 7,000 a second the thread is 73% busy, yet such a machine can do twice that. As turns grow, each system call carries
more, until sockets are a sixth of the thread or less. What is left is parsing, planning and editing, spread thin.

## A busy backup applies every 200 ms: kept

The largest single item was finding a row's place in a memtable, at 7% of all samples, on three members. The figures are µs
a write in both backups' writing threads: five groups under the Go job, flat out, three alternate runs on 8 cores.

| Entries gather for | 25 ms | 25 ms, rows sorted | 100 ms, sorted | 250 ms, sorted |
|---|---|---|---|---|
| | 34, 33, 34 | 32, 29, 32 | 21, 21, 20 | 15, 16, 16 |

Sorting is not worth its code. Waiting is: we take it that a small batch mostly pays to bring the memtables back into the
processor's cache. On 32 cores it took those threads from 24 and 25 µs to 14. The whole job went from 2,111 and 2,103 writes
per CPU-second to 2,154 twice, with the second thread above still costing 1%. A first pair, on a noisy host, had 1,786 and 2,032.
A backup stops waiting at a megabyte, so a new primary has little to apply.

At first every backup waited. Six simulator seeds and a script then failed, since a trickle of writes to the catalog kept its
backups from ever being level. Now only a backup that gets eight entries within 25 ms waits longer.

**That is 2 or 3%, and we wanted a quarter.** Of 460 µs a write on 32 cores, primaries' threads take 174, routers 165, and the
logs with the backups' loops 84. Optimising from a profile might help with code this flat; we have not tried it.

## The highest rate through the Go driver: not raised

Runs of 12 s on 32 cores kept up with 21,000 writes a second, with a median of 10 ms. But their p99 was 135 to 1,081 ms at every
rate from 12,000, and 573 and 643 before these changes. On 8 cores, such tails were in the first four seconds, while thousands of
operations waited for the driver to open connections. `--connections 500` cut 963 ms to 169, and 750 to 373. Short runs from a small
pool measure that start. That option [turned out to do almost nothing](fewer-wake-ups.md#the-highest-rate-the-generator-was-the-limit).
