# Where the time goes at full size

*2027-01-10 · performance · record*

**03e05727 does not hold the peak on sixty groups, and on these machines it misses the p99 of 25 ms at every rate.** It made 49,000 writes a second for ten minutes with no failure, but a move's p99 was 33 s.
Offered 70,000 for two minutes, it did 64,600. Faults at 49,000 cost about a second or less. No answer was wrong, and all nine audits were clean.

What binds first is that **a primary that left a slow machine stalled its group for 4.5 s,** which is [since changed](../decisions/slow-machines.md#a-busy-primary-does-not-wait) and not run again. Then come the work that a backlog makes, routers on slow machines, and the hubs' deciding threads.
[The first two runs](first-two-runs-at-full-size.md) have their own page.

## The questions

1. What rate do sixty groups hold for ten minutes, on data of four times the cache, and what is a move's p99 beside that at a tenth of the peak?
2. Do primaries leave slow machines by themselves, and do they flap?
3. How long is a group silent when a hub's primary is killed or paused, or a zone loses power? Does a burst drain?
4. What do the busiest item and `--wide` cost?
5. What binds at the peak and above it, and does `turn_gap_percent=30` help?

## Method

Sixty virtual machines held 183 nodes. The hubs' nine had eight cores, and the rest five. Thirty more, of eight cores, each held a router and the Go job. They were the best 90 of 114, by round trips and time stolen under packets.
It is a release build with no TLS. **Every figure is from one run.** The whole took 288 core-hours.

**The network is tunnels in user space, on crowded hosts, and is much slower than a real one.** Idle, a round trip took 2.3 ms with a p99 of 8.8, and a sync 0.13 ms. Processors differed 2.7-fold.
Under load the hosts stole a seventh of the time, and nearly half of some machines'. So compare counts, and times only beside their round trips.

Two clusters were formed in turn, in 34 and 30 s:

| Runs | `cache_mib` | Documents | Other settings |
|---|--:|--:|---|
| `tenth`, `probe`, `long` | 64 | 5,000,000, or 275 MB a group; 500,000 in `tenth` | `log_retention_mib=1024` |
| `faults`, `burst`, `peak`, `wide`, `busiest`, `more` | 512 | 500,000 | `log_retention_mib=512`; `turn_gap_percent=30` for half of the groups, and for two hubs of three |

The kernel's cache could hold every file, so the disks were hardly tried. Items were equally busy, except in `tenth` and `busiest`.
[`benchmarks/full_size`](../../benchmarks/README.md#at-full-size) made [the whole output](performance/03e05727-at-full-size.txt). Handovers' lengths are from the nodes' logs, and profiles from `perf`.

**The limits.** With a round trip R and a sync s, the median move must wait for 10R + 3s in turn.
The limit on the rate is all 567 cores over the least that a write and its read could cost: 73 µs of system calls and storage, 3.8 packets at 36 µs, and what the job itself spent. It leaves out queries and the hubs.

## Each target, beside what was measured

Times in brackets are the bare round trip's p50 and p99 meanwhile.

| Case | Target | Measured | |
|---|---|---|---|
| Ten minutes at 70,000, on four times the cache | No failure and no backlog | Not tried, since a probe fell behind from 59,500. At 49,000 nothing failed, but the backlog reached 321,000 operations, and lasted four minutes | Missed |
| ↳ a move's p99 | Twice that at a tenth | 33 s (3.9; 32 ms), and 1.3 to 74 s by the minute. At a tenth of the peak, on as much data, it was 274 ms (2.7; 26) | Missed |
| ↳ at a tenth | No slower than 6f5f76c9 | p50 54 and p99 191 ms (2.5; 22). That build was not run here. On other machines it gave 34 and 98 (1.9; 9) | Not shown |
| The busiest item at 189 moves a second, for two minutes | The same; or its capacity, with no harm to others | Steps of 10 to 12 s. It kept up with 40 a second (2.8; 32), passed 54 of 79 (3.4; 46), and 28 of 132 (4.3; 45). Other moves' p99 was then 4.3 s, and 0.4 to 1.2 s in that cluster's steps with even items | Missed |
| `--wide`, for two minutes | The same | It kept up with 34,300 for 12 s, with a p99 of 680 ms (3.7; 33), and fell behind at 49,000 (5.3; 36) | Missed |
| A hub's primary is killed | Writes resume in 1 s | 0.48 s (3.4; 21) | Met at 49,000 |
| One is paused for 10 s | 1 s | 0.71 s (3.5; 29) | Met at 49,000 |
| A zone is cut off and loses power, for 16 s | 3 s | 1.2 s, in the slowest of sixty groups (3.9; 34) | Met at 49,000 |
| ↳ after each | On target in 30 s; nothing lost | Nothing failed or was lost, and the backlog stayed under a quarter of a second's operations. A move's p99 was 477, 602 and 983 ms over the next 30, 30 and 50 s, and 438 before. The median was last half again as slow after 2, 0 and 40 s | Nothing lost; never on target |
| Twice the peak for 10 s | Drains in 10 s more, with no errors | Twice 49,000 (7.9; 49) gave no errors. The backlog of 189,000 fell to 22,000 in 16 s, and grew again when a hub handed over | Missed |
| The rate is raised by steps | 140,000, or what binds | Offered 105,000 for 10 s, it did 90,500, with 11,900 of 15,800 moves (6.1; 47). The hubs' deciding threads were full | Named below |

## The table

| | A tenth, 16 s | 49,000, ten minutes | The peak, two minutes | 105,000, for 10 s |
| --- | --: | --: | --: | --: |
| Routers that had kept up at the end, of 30 | 30 | 30 | 7 | 0 |
| **Requests: times in ms, as p50; p99** | | | | |
| Writes a second | 7,007 | 49,006 | 64,582 | 90,503 |
| ↳ their limit | 301,000 | 602,000 | 675,000 | 780,000 |
| Moves a second: offered; done | 1,051; 1,050 | 7,349; 7,348 | 10,480; 9,152 | 15,821; 11,890 |
| Bare round trip | 2.5; 22 | 3.9; 32 | 5.6; 36 | 6.1; 47 |
| Move | 54; 191 | 119; 33,423 | 7,340; failed | 5,112; failed |
| ↳ its limit at that round trip | 25 | 39 | 57 | 62 |
| ↳ at the median router | 51; 152 | 113; 10,093 | 12,583; failed | 5,865; 12,845 |
| ↳ waiting for one of the job's clients | 0.22; 4.2 | 0.26; 22,282 | 2.9; 41,157 | 279; 11,534 |
| ↳ its first statements, with the gate | 7.8; 42 | 18; 6,652 | 362; 9,765 | 1,155; 8,847 |
| ↳ the stock's statements | 8.1; 60 | 20; 1,778 | 116; 5,439 | 153; 2,195 |
| ↳ its commit | 25; 99 | 46; 389 | 74; 393 | 69; 247 |
| Update | 17; 64 | 36; 22,413 | 199; failed | 144; failed |
| Read by key | 8.4; 50 | 18; 22,020 | 104; failed | 82; failed |
| Operations in the whole run that failed or never started | 0 | 0 | 1,000,319 | 146,553 |
| **For each write** | | | | |
| Packets: routers'; between members | 38; 12 | 21; 2.9 | 22; 2.4 | 17; 1.7 |
| Requests; log entries; syncs | 12; 3.5; 7.5 | 13; 0.81; 1.6 | 17; 0.56; 1.0 | 14; 0.37; 0.68 |
| µs of CPU: Waybill; the tunnel; the job | 4,041; 7,001; 1,674 | 1,752; 1,886; 731 | 1,548; 1,509; 629 | 1,271; 1,095; 516 |
| **Machines, in % of their cores: nodes'; routers'** | | | | |
| Stolen by the host | 15; 13 | 14; 13 | 15; 13 | 14; 11 |
| Idle | 63; 72 | 45; 44 | 38; 37 | 36; 34 |
| **Threads, in % of a core: running; waiting for one** | | | | |
| A hub's deciding thread | 25; 2 | 52; 9 | 66; 8 | 87; 9 |
| ↳ its link thread and workers | 0; 0 | 51; 26 | 56; 43 | 86; 80 |
| Another primary's deciding thread | 20; 3 | 37; 14 | 46; 20 | 45; 27 |
| A router's thread | 23; 2 | 38; 18 | 27; 27 | 27; 37 |
| **Waiting** | | | | |
| Requests that wait in primaries | 1.7 | 3,142 | 17,328 | 20,302 |
| In the gate's lines: for the router; the network; a group | 0; 0; 0 | 462; 10; 4,819 | 729; 0; 46,993 | 2,034; 0; 67,507 |
| A second: lock waits; wounds; reruns | 65; 0.29; 1 | 8,217; 647; 770 | 30,357; 2,825; 4,569 | 40,168; 1,937; 3,256 |
| Changes of primary | 15 | 297 | 31 | 1 |

"Failed" means that over 1% of those operations failed, or had not started 5 s after the end. A hub's thread is the member that led for most of the column, so the middle two understate it.

## What binds, and stands between us and the hardware's limit

Within a factor of two, these machines would do over 300,000 writes a second, and a move at the peak would take 110 ms. In order:

1. **Handovers that stall.** A primary that left for a quicker machine drained as it does on SIGTERM: it turned new transactions away for 3.75 s of 4.5, and then aborted whatever was open. Under load, something usually was.
   The handover took over 4 s in none of 6 at a tenth of the peak, 82 of 134 in the ten minutes, and 38 of 39 at the peak. Killing a hub's primary cost a ninth of that.
   One hub handed over twice in the peak's first 24 s, and the backlog then went from 56,000 to 720,000 in 15 s. Its handovers also came with the long run's worst minute, and with the burst's relapse.
   We take them for the trigger, but no run had them switched off, and we did not trace which transactions stayed open.
2. **A backlog at a hub makes more work.** That one lasted to the end, though the hub did not hand over again for 90 s. A write then took 17 requests in place of 12, and there were 4,600 reruns a second, where a quiet 49,000 had under 200.
   The gate gave that hub 3,000 places in all, and 6,900 requests waited inside it. So do not expect the mended handover alone to hold the peak.
3. **Routers on slow machines.** In the probe, 26 of 30 kept up with the peak for 15 s, and the cluster did 69,400. In the ten minutes, one lost about 40% of its time for over three, and had 203,000 of the backlog.
   Each generator has only its own router, so that one decided the p99. Without it the tail is still seconds: the median router's p99 was 10 s.
4. **The hubs' deciding threads** ran 87% of the time and waited for 9%, at about 4,700 statements a second. The best steps made 11,400 and 11,900 moves a second, which is under 80,000 writes in their true mix.
   The three profiles agree, and are flat: RocksDB 20 to 22%, the allocator 9 to 10, copying and comparing 9 to 10, and the kernel 9 to 10. What grows with the queue is 6 to 7%, led by `Transactions::overlapping`.
5. **The busiest item** passes 28 to 54 moves a second at these round trips, of 189.
6. **Packets.** The tunnel costs as much as Waybill does, and a router's profile is 45% kernel. Routers sent 17 to 22 packets for each write, more than the 13 to 16 of the second run, and used over four threads at the peak where they had used three.
7. **Rounds that wait for the slowest of several groups.** Even at a tenth of the peak a move takes twice its limit, and half of it is the commit.

## The other answers

**Primaries do leave slow machines, and often.** In the ten minutes, the nodes' machines spent 7% of their time with over 40% stolen, and primaries only 2% of theirs. There was a change of primary every two seconds, as [the replay](../decisions/slow-machines.md#the-margin) had foretold.
**A full hub flaps.** One changed its primary six times in 70 s, and five of those were for a quicker machine. Its own packets probably slow whichever machine it leads from. It then stayed for 92 s.

**`turn_gap_percent=30` gained nothing that showed.** It cannot be changed live, so half of the second cluster began with it. At 49,000, those ordinary primaries' threads ran 38.5% of the time, and the others' 40.3%.
With 10 everywhere, the same halves of the first cluster had run 47.6 and 51.0%. The default stays.

**The small cache costs.** Those same figures are a quarter higher with 64 MiB and ten times the documents. Requests waited for the store 2,800 times a second, which grew with the data.

**The gate no longer blames the network,** for which ten commands at most were in line on average, against thousands in the second run. Nothing waited at a tenth of the peak.

**`--wide` takes 16 to 19 requests for a write,** against 12. When it fell behind, the longest line was for a primary on a machine that had lost 46% of its time.

## What went wrong, and wrong guesses

- **We expected leaving slow machines to be a pure gain.** It had been measured at 600 writes a second, where a drain ends at once.
- **The probe's steps were too short to choose a rate.** It nearly held 70,000 for 15 s, and a later run did not hold 59,500 for 50. The two minutes at the peak began well, too.
- **The balancer moved 49 ranges during the ten minutes,** about half of them just after the loading. Their cost was not measured apart.
- **Not tried:** anything above 105,000, faults at the peak, two whole minutes of the busiest item or of `--wide`, and data beyond the machines' memory.
