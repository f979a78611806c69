# How long growing and shrinking took

*2027-01-05 · sharding · record*

This was part of the manual.

While a group has traffic, all its moves together keep to `move_mib_per_s`, a setting of its nodes. An idle
group goes flat out. The default of 12 counts some overhead for each document, and moves about 10 MiB of the main job's a second.
So **draining a group of 50 GB takes 80 to 90 minutes**. New groups fill side by side, so growing from 60 such groups to 66
should take 75 to 80. [On sixty busy groups that read from disk](scale.md#growing-and-draining-at-peak), they would take nearly three hours and two.
The lower figures are extrapolations from these runs of the Go job, at the peak's 1,167 writes a second for each of twelve groups:

| | Moved | Took | Move p99, usual schema | With `--wide` |
|---|--:|--:|--:|--:|
| Before | | | 31 ms | 53 ms |
| Adding two groups | 724 MiB | 48 s | 34 | 50 |
| Between | | | 30 | 46 |
| Draining one | 411 MiB | 51 s | 32 | 45 |

Each ran once, on 17 four-core virtual machines. No error reached the job, and the audits were clean. Those times include about five seconds
at each end in which nothing is copied. On the same machines, 60 groups grew to 66 and one was drained under 9,000 writes a second, and the p99
went from 30 ms to 40 and 42. [The journal](../decisions/growing-at-the-peak.md) has more. However little they hold, that many groups take a minute or so.

`secondsLeft` appears after six seconds. In the table's runs it fell steadily, and was within a third of the truth. For a nearly empty
group, whose time goes in handovers and not in bytes, it can begin at half the truth.

To measure it on a [fleet](scale.md#running-it-again), start `--groups 66 --spare 6`, begin the load, and run `fleet.py grow > grow.log`
and then `fleet.py drain g7 > drain.log` beside it. `python -m benchmarks.fleet_report phases report.json grow.log drain.log` gives each phase's p99.

## From 3 groups to 6 and back to 4

`make drill NAME=reshape` does this under the [main job](../../benchmarks/README.md), killing a process every few seconds, most often a
donor, a recipient, the catalog's primary or a router. It passes if no error reaches the job, the audit is clean, the
removed groups' transactions keep their status, and every collection is within 10% of even, as weighed by a client.

These runs predate moves that resume and run many at once. They were on one 8-core virtual machine, at 3,500 writes and 3,500 reads a second, starting from 50,000 documents.

| Seconds | Event | Killed meanwhile |
|---|---|---|
| 0 | Three groups | 2 routers, the catalog's primary |
| 20.5 to 21.4 | g3, g4 and g5 are added | |
| 60.1 | Balanced. The worst collection is 4.0% from even, and all the data 1.5% | 3 of the catalog's nodes, 3 other nodes, a router |
| 64.3 | g0 and g4 start to drain | |
| 95.4, 97.2 | g0 and then g4 are removed. The worst collection is 2.8% from even, and all the data 1.0% | a catalog node, another node, 4 routers |
| 117 | Four groups; then the audit: no failures, and no wrong answers | 2 of the catalog's nodes, 2 other nodes, 2 routers |

With `ARGS=--calm` nothing is killed, which shows what the moves themselves cost. The p99 is of the job's transactions,
taken for each second; the table gives the median second and the worst. The pause is from holding writes back until the
catalog has the new owner. The slowest write is by a client that writes all over a collection that is moving.

| Run | p99 before | growing | shrinking | after | Moves | Pause: median, worst | Slowest write |
|---|---|---|---|---|---|---|---|
| calm | 3.9, 4.9 ms | 7.9, 15.2 | 7.0, 12.5 | 5.0, 11.1 | 47 | 2, 8 ms | 19 ms |
| calm | 3.6, 5.8 | 7.6, 9.7 | 6.1, 9.6 | 5.3, 11.3 | 49 | 2, 6 | 19 |
| 22 kills, as above | 4.0, 15.5 | 7.6, 30.8 | 7.7, 21.2 | 4.6, 17.7 | 50 | 2, 13 | 60 |
| calm, on a slower machine | 21.8, 34.0 | 31.5, 58.9 | 18.4, 39.8 | 10.2, 19.2 | 49 | 8, 25 | 35 |
| 40 kills, on that machine | 20.9, 50.6 | 44.2, 114.1 | 50.5, 226.3 | 29.3, 73.6 | 49 | 11, 49 | 95 |

We aimed for a pause under 100 ms, which holds with room to spare, and a p99 that at most doubles, which is only just
missed: growing took it to 2.0 and 2.1 times. Here all 24 processes and the job share one machine and one disk, with three
moves at once; even after the moves, four groups on it were 1.3 to 1.5 times slower than three.
