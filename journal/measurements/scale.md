# Sixty groups, and the road to 300

*2027-01-05 · speed · record*

This was a page of the manual. Every run here is from before [the fixes](earlier-builds.md#what-the-fixes-since-59a52e3-cost) that cost a third of the throughput.

The target is [the main job](../../benchmarks/README.md) at 70,000 writes and 70,000 reads a second, on 60 groups, with a move p99 of
25 ms. **Both schemas hold that rate for ten minutes, but for the busiest item. Neither meets the 25 ms.** No run gave a wrong answer, and every audit was clean.

| Ten minutes through the stock Go driver | Sharded by customer and warehouse | Sharded by `_id`, with `--wide` | The same, with `--even-items` |
|---|---|---|---|
| Writes a second | **70,000** | **69,399** | **70,003**; it was 26,700 |
| Operations that failed or never started | none | 661,609, all in the busiest item's generator | none |
| Move p50 | 19 ms | 42 ms | 20 ms |
| Move p99 | **461 ms**; 63 in the median generator | **minutes**; 136 ms in the median generator | **69 ms** |
| The busiest item | up to 11 s behind at times | behind from the start | |
| A read by key, p50 | 5 ms | 11 ms | 6 ms |
| Servers' CPU for a write and its read | 616 µs | 762 µs | 774 µs |
| Commit | `61669e0` | `f98e6bb` | `da94adc`, before it was merged |

Every figure on this page is from one run, on shared hosts. The runs are in [scale/runs.jsonl](scale/runs.jsonl).

## Both schemas at peak

Sixty virtual machines of four cores and 16 GiB held three nodes each. In the first two columns, 24 more each held a router with two threads and a load
generator, and the five slowest of 89 were left out. Nodes had `cache_mib=128`, and began with twice that of documents and ended with about six times.
The third column had other hosts, none left out, with 34 routers and the default cache, which its data fitted. Links had no TLS. **The network was far slower
than the target assumes**, since it runs through tunnels in user space. A read by key is one round trip to a primary and one more to a backup.

![Throughput and move p99, sharded by customer and warehouse](scale/stock-driver.png)

**The limit is the busiest item.** Almost half of its 189 moves a second need a stock document to themselves, for about six round trips.
With the usual schema it passed just about what it was offered, so each slow stretch left a backlog that took minutes to go. With `--wide`,
round trips were twice as long, and it never kept up: its generator's clients were soon all waiting for it. The other 23 had no failure. One generator makes all of
an item's moves, so that machine was also the busiest. [The journal](../decisions/next-in-line.md) has what was tried, and what is left.

![Throughput and move p99, sharded by _id with even items](scale/stock-driver-wide-even.png)

**Queries without the shard key no longer limit it.** [Global indexes](../../docs/develop/indexes.md#global-indexes) serve the lists and the customers' pages. A depot's newest
scans change too fast for one, so that page still goes to every group, but [nearly always in one round](wide-at-the-peak.md#holding-it).

| With `--wide --even-items` | Aim | Result | |
|---|---|---|---|
| Ten minutes at 70,000 writes a second | no backlog | none; the worst second's p99 was 270 ms | Met |
| CPU for a write, over that with all reads by key | 1.5 times | 1.24 on those hosts; 1.35 on the others (749 and 554 µs, in a minute each) | Met |
| CPU for a write, over that of five groups at the same load each | 1.3 times | 1.28 (749 and 583 µs) | Met, narrowly |
| Requests for a page of 20, at 60 groups and at 300 | level | at most 25 at either size, counted in a test with no writes | Met, on fields that do not change |
| Requests for a list of three | level | at most 6 | Met |

**What a global index costs.** An insert took 5.6 ms in place of 2.8, and 920 µs of CPU in place of 520. A move took 9.7 ms in place of
9.4, and a transaction that inserts an indexed document 7.0 in place of 5.6. Those are of [16 groups at a light load](../decisions/written-first-or-together.md).
At peak, an insert's median was 12 ms where a small update's was 6. [Choosing a shard key](../../docs/develop/indexes.md) weighs this.

## Growing and draining at peak

On the 84 machines, at 70,000 writes a second with `--even-items`, six groups were added to the 60, and then one was removed. **The p99 rose by a
third at most, and no operation failed meanwhile.**

![Throughput and move p99 while growing from second 60 to 501, and draining from second 530](scale/stock-driver-wide-growing.png)

| Move p99, ms | Before | Growing | Between | Draining | Growing took | Draining took |
|---|--:|--:|--:|--:|---|---|
| `--wide`, 60 million documents, `2f51907` | 279 | 320 | 247 | 261 | 441 s, for 17 GiB | 5 MiB a second; half was left when the load ended |
| The usual schema, 5 million, `2f51907` | 96 | 127 | 108 | 102 | 188 s, for 1.7 GiB | the load ended after 25 s |
| `--wide`, 5 million, `f98e6bb` | 162 | | | 207 | | 166 s, the last six without load |

- The first run had 3.3 GB in each group, over six times its cache, and ended with 12 to 16 GB on disks of 24. Its p99 was high
  before anything moved, which we put down to reads from disk. Its worst second had a p99 of 3.3 s.
- **At its pace, growing groups of 50 GB would take two hours, and draining one nearly three.** That is an extrapolation, and half again to twice
  [what quieter machines gave](../../docs/operate/reshaping.md#how-long-it-takes). `move_mib_per_s` was the default.
- The estimate of the time left fell steadily after its first ten seconds. With that much data it was low by about a quarter, and with little by half.
- The last row leaves out one generator. Before the drain began it failed 259 operations and fell 36 s behind. Its machine had run out of
  ports, a minute after the previous run, and we take that to be the cause.

# Failures at the peak

These runs are of the usual schema through `waybill bench`, at 70,000 writes a second on 60 groups. Sixty virtual machines of four cores held
three nodes each, in three zones, and 24 more each held a router with two threads and a generator. We left out the five slowest of 89.
Under load, opening a connection took 1.2 ms. Each run began with two million documents, and links had no TLS.
**No run gave a wrong answer, and every audit was clean.** [The journal](failures-at-the-peak.md) has what they taught us.

## The three drills

They ran one after another beside one job of 15 minutes, with `--even-items`. It made 69,974 writes a second with a move p99 of 39 ms,
faults included, and no operation failed. The build was `a210917`, with the change of `b886933`.

![Throughput and move p99 through the three drills](scale/drills.png)

| Drill | Aim | Result | |
|---|---|---|---|
| A primary is killed with 3,001 transactions prepared | all settled in 2 s | the first write after 0.38 s, and all settled after 0.50 | Met |
| A router is killed with 10,000 in flight | all settled in 2 s | 0.87 s; every status agreed with the data, also after a restart of everything | Met |
| A primary is cut off from its backups for 92 s | nothing unacknowledged shows | 4,155 operations rolled back; its group wrote again after 1.2 s | Met |
| Again, for 250 s, while 10 GiB is written to its group | the resync at most doubles the p99 | writes again after 1.7 s; 11.5 GB copied in 174 s, with the p99 at 35 ms, from 30 | Met |

The last row's p99 is the mean of each second's. The p99 of 100 to 200 ms near second 320 is one generator's, whose host was taking 38% of its machine.

## Faults

Each of two runs had the faults in turn. The first (`bdbaad5`) had `--even-items`, and the second (`3829a76`) had the busiest item at its
189 moves a second. Power loss discards unsynced writes, and we erased the marks. *Recovered* is the time from the fault's end until five
seconds in a row had a move p99 under 100 ms. In the median second that p99 was 31 ms in the first run, and 59 in the second.

![Throughput and move p99 through ten faults, with even items](scale/faults.png)

![The same with the busiest item at its true rate](scale/faults-busiest.png)

| Fault; even items first, then the true rate | Longest without a write, s | p99 of moves that avoided it, ms | Recovered, s |
|---|---|---|---|
| **Aim** | **0.5** for a silent primary | **50** | **30** |
| A primary's machine falls silent and loses power | **0.71; 0.63** | 27; **53** | 0; 0 |
| A primary's machine pauses for 5 s | **0.62; 0.60** | 32; **56** | 0; 0 |
| A primary's machine is cut off from all others for 90 s | **0.63; 0.69** | 36; 50 | 0; 0 |
| A router is killed | under 0.5 | | 0; 0 |
| A disk is held to 100 operations a second for 30 s | under 0.5; it handed over after 2.7 and 2.6 | | 0; 3 |
| A zone pauses for 3 s | 0.84; 0.88 | 140; 694 | 0; **33** |
| A zone loses power for 35 s | 0.85; 0.90 | 46; 1,336 | 2; 14 |
| Two zones pause for 3 s, so that every group stops | 4.5; 4.5 | | 9; **not within the 50 s that it had** |
| Every node loses power, and is started 9 s later | 14.5; 17.1 | | **77; not within the 55 s that it had** |
| A machine is destroyed, and replaced by an empty one | under 0.5; not run | | 0 |

A gap is the longest that any of the 24 generators saw. The destroyed machine held no primary, and was lost during the backlog of the fault
before, so that row shows only that its three members resynced in 10 s without harm.

- **A silent primary costs 0.6 to 0.7 s, not 0.5.** Its successor is elected after 0.4 s, and then spends 0.1 s or more on its first requests.
- **Spreading the primaries again costs a little later.** Some 6 s after a zone returns, a few seconds have a p99 of 120 to 220 ms with even items.
- **Operations fail only when every group stops.** Losing every node failed 242,000 of them in the first run. Most were refused by routers
  that [took themselves to be cut off](../../docs/reference/guarantees.md#5-an-election-takes-under-10-seconds-and-other-groups-keep-serving). Others found a router out of
  file descriptors: the generators had 280,000 clients between them, and a router could have 20,000 files. The pause of two zones failed 17, in the second run.
- **At the busiest item's true rate, a backlog of every group drains too slowly.** Three primaries' threads were then 80 to 92% busy.
  The second run ended with 1.3 million operations never started.
- **No gap came without a fault**, in 35 minutes. Every election, and every half second in which a group took no write, followed a fault or a handover.

`shardCollection` of a new, empty collection took 0.06 to 0.10 s at the peak, in five tries. It used to take 9 to 40 s.

# Earlier runs, with `waybill bench`

The rest of this page is of older builds, and of the usual schema.

| | Aim | Result | |
|---|---|---|---|
| Ten minutes at peak | 70,000 writes/s | 69,708; 0.4% of the work never started | **Missed** |
| Its move p99 | 25 ms | 60 s, from one item's backlog; the p50 was 25 ms | **Missed** |
| CPU for a write, 60 groups against 5 | 1.3 times | 1.05 | Met |
| One group on data beyond memory | 2,300 writes/s for ten minutes | held, with a move p99 of 21 ms | Met |

## The machines

84 virtual machines of four cores and 16 GiB, set up as in [deploying.md](../../docs/operate/deploying.md). Sixty held three nodes each, in
three zones of twenty. Each of the other 24 held a router and a load generator, with 10,000 connections in all. We swapped
21 machines whose hosts were taking much of their CPU. Nodes had `cache_mib=64`, and each began with 4.5 times that of
documents and ended with about twelve. It all fitted the kernel's page cache. Links had no TLS.

**The network was slower than the target assumes.** It runs through tunnels in user space, and we added no delay. Round
trips were 1.0 to 1.6 ms at rest. At peak they were 1.9 to 2.1 ms, with a p99 of 4 to 6, between any two machines. A move
has up to seven statements and a commit, and even five groups at 5,800 writes a second had a p99 of 40 ms.

## Ten minutes at peak

![Throughput and move p99 at 70,000 writes a second](scale/peak.png)

The servers of `0912f30` made 41.8 million writes, and the audit of 14.3 million documents was clean.
17% of moves took over 50 ms. The generator that owned the busiest item managed 90% of its share and ended a minute
behind, and that is the p99. Of the other 23, the median had a p99 of 130 ms and the best 68.

| Cores in use, of 336 | |
|---|--:|
| Nodes | 40 |
| Routers | 12 |
| Generators | 7 |
| All that the machines' kernels counted, with the tunnels | 144 |
| Measured from outside, with the hosts' own work: one reading of the median machine, times 84 | about 235 |

### What limits it

Not the number of groups. A move that reads a stock document and then writes it holds that document for about ten round
trips, and the moves of one item queue for its five documents. On this network the busiest item can pass about as many as
it is offered, so any pause leaves a backlog that hardly drains. Close behind, the three busiest warehouses' primaries
had their one thread up to 82% full. A model of the queues gives twice the capacity with round trips of 1.1 ms; **that is
an extrapolation**. [The journal](sixty-groups.md) has what was changed, and what we would try next.

## Growing

![Throughput and CPU for a write at 5, 15 and 60 groups](scale/growth.png)

With 1,167 writes a second for each group, for 60 s, a write and its read cost 635, 635 and 668 µs of all the servers'
CPU. The move p99 was 40, 35 and 178 ms. The cost stays level because
[a lookup without the shard key](../decisions/reads-without-the-shard-key.md) no longer asks every group.

## Data beyond memory

One group on three machines of three cores and 12 GiB, with `cache_mib=2400`, and a build from before the changes above.

| | |
|---|---|
| Loading 5.4 million documents, 18 GB | 166 s: 32,000 a second |
| Ten minutes at 2,300 writes a second | move p50 10.5 ms, p99 20.9, p99.9 32.9; a clean audit |
| The primary's memory | 2.0 GiB all through the load; it rose to 2.8 as the caches filled, and stayed there |
| A backup's | under 0.3 GiB |
| Disk | 0.95 of the documents' size; 2.4 times their size was written |
| Restart after `kill -9`, with the page cache emptied or not | 0.3 s |
| Resync from an empty disk | 269 s, held to the default 64 MiB a second |

## Three hundred groups

We ran 300 groups, 903 nodes, on the same 84 machines at 50,000 writes a second for 40 s, with a clean audit and a move
p99 of 125 ms. Primaries spread evenly, with no other election. Then, at rest:

| | |
|---|---|
| `findOne` by an indexed field, without the shard key | 6 ms, as by key |
| `find` without the shard key | 17 ms |
| `transactionStatus` without a recovery token | 32 ms |
| `clusterStatus`; `shardCollection` | 76 ms; 0.6 s |
| A router thread's links | 903 |

**Ten times the traffic was not run. The rest is extrapolation**, in the order that we expect it to break.

1. **The busiest item and warehouses**, unless ten times the warehouses means that none gets busier. They have no room now.
2. **A group's thread.** 700,000 writes on 300 groups is twice today's load on each. That suits ordinary groups, and not
   one that holds a hub warehouse.
3. **Reads that no global index narrows, and status queries without a recovery token.** Each costs 300 requests or more, and
   waits for any group that is electing. At one read in twenty that would be 10 million requests a second.
4. **Links.** Some 240 router threads would each hold 903, and ping 300 primaries four times a second: a thousand pings
   a second at each primary. Nearly every message would be a packet of its own, as it is already.
5. **The catalog** is not on the path of a request. Each router reads its list of groups once a second.

## On one machine

On a 32-core machine that was busy with other work, `waybill cluster up --groups 60` served after 2.8 s. Idle, its 185
processes used 0.4 cores in all, 35 to 62 MB each and 25 MB of disk. After 30 s at 2,000 writes a second the largest held
133 MB, and there had been no election. The three drills passed with `--groups 60 --rate 1500`:

| Drill | |
|---|---|
| `prepared-failover` | 3,000 prepared; the first write after 466 ms, and all settled after 550 |
| `coordinator-loss` | 10,000 in flight; all settled after 792 ms |
| `long-partition` | two cuts of 90 s; 3,022 operations rolled back, one resync, and all throughput kept |

## Running it again

[`benchmarks/fleet.py`](../../benchmarks/fleet.py) starts one machine's processes, samples their CPU and runs either load
generator there, and [`benchmarks/fleet_report.py`](../../benchmarks/fleet_report.py) sums up
and draws. The faults need a means of cutting power and networks, which is not in this repository.

The three drills also run against such a fleet, if it was started with `--set test_commands=true` and has a load running. Run one on
the first router's machine, with the fleet's `--hosts`, `--routers`, `--groups` and `--port`:

```sh
python -m drills.prepared_failover --hosts 'host[0-83]' --routers 24 --groups 60 --port 7017 --report logs/peak.json \
    --remote 'ssh {host} ./fleet.sh {index} {step}'
```

`fleet.sh` is yours: it passes the layout to `fleet.py`. Without `--remote`, the drill prints each step for a person to take, and
waits until it sees the effect. `coordinator_loss` then needs `--set transaction_lifetime_s=240` on the fleet.
All three can share one long load, with `coordinator_loss` last; end it with `fleet.py finish`.
