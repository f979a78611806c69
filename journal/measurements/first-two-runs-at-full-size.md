# Where the time went in the first two runs at full size

*2027-01-10 · performance · record*

**Neither 35824320 nor b746c952 holds the peak on sixty groups, and on these machines both miss the p99 of 25 ms at every rate.** The gate, shared links and riders came between them, and overload no longer feeds itself.
The newer build did at best 67,000 of 70,000 writes a second, with 8,500 of 10,500 moves. It held half the peak on all forty routers. What binds first is now **one hub whose primary is on a slow machine**, and then the hubs' deciding threads.
No answer was wrong, and all twenty audits were clean. [A third run](where-the-time-goes.md) followed.

## The questions

One machine cannot answer these, since a packet on loopback is nearly free, has no jitter, and meets no machine that is slower than another.

The first run asked what rate 35824320 holds, whether packets or bytes fill the network, and what denser links are worth. The second asked:

1. Does b746c952 hold 70,000 writes and 70,000 reads a second with even items, and what binds first?
2. Does the gate limit work while capacity is idle, where a round trip's p99 is ten times its median?
3. What do holds of 0, 50 and 100% of a round trip buy?
4. How many moves a second does the busiest item pass?
5. Which machines should the ten-minute run have?

## Method

Sixty virtual machines held 183 nodes, with `cache_mib=512`, and each router had a machine that it shared with the Go job. These are release builds, with the usual schema, 500,000 documents and no TLS. The data fits the cache, so only the machines and the rate are at full size.

| | Nodes' machines | Routers' machines | Chosen by | Idle round trip; sync |
|---|---|---|---|---|
| Before: 35824320 | 60 of four cores | 20 of eight | Time stolen while every core spun: 80 of 88 | 2.05; 0.12 ms |
| After: b746c952 | 60 of six cores | 20 of eight, and 20 of five | Round trips and time stolen under packets: 100 of 115. The hubs' members had the best | 2.4; 0.28 ms |

**The network is tunnels in user space, on crowded hosts, and is much slower than a real one.** Processors differed threefold, and a machine lost up to 70% of its time. So compare counts, and times only beside their round trips.
[`benchmarks/full_size`](../../benchmarks/README.md#at-full-size) made the figures. Its whole output has every run, [before](performance/35824320-at-full-size.txt) and [after](performance/b746c952-at-full-size.txt).

**The limits.** With a round trip R and a sync s, the median move must wait for 10R + 3s in turn, an update for 4R + 2s, and a read for R.
The limit on the rate is all the cores over the least that a write and its read could cost: 73 µs of system calls and storage in large batches, 3.8 packets at 28 to 31 µs, and what the job itself spent. It leaves out queries and the hubs.

## The table

Each column is the last 14 to 22 s of **one run**. The peak has even items, and the tenth has the busiest item at its true share. In the last column, the eight slowest machines had been emptied of primaries by hand.

| | A tenth, before | A tenth, after | The peak, before | The peak, after | After, with 20 routers |
| --- | --: | --: | --: | --: | --: |
| Routers: all; that kept up | 20; 20 | 40; 40 | 20; 10 | 40; 9 | 20; 11 |
| **Requests: times in ms, as p50; p99** | | | | | |
| Writes a second, of 7,000 or 70,000 | 7,001 | 7,002 | 65,844 | 66,972 | 59,729 |
| ↳ their limit | 228,000 | 365,000 | 566,000 | 627,000 | 816,000 |
| Moves a second, of 1,050 or 10,500 | 1,039 | 1,055 | 8,842 | 8,493 | 8,913 |
| Bare round trip | 2.6; 32 | 2.0; 38 | 8.1; 90 | 4.9; 52 | 5.6; 75 |
| Move | 55; 356 | 63; 346 | 545; failed | 1,737; 16,122 | 358; failed |
| ↳ its limit at that round trip | 26 | 21 | 81 | 50 | 57 |
| ↳ at the median router | 50; 247 | 57; 299 | 479; 2,261 | 1,704; 5,997 | 198; 1,851 |
| ↳ its first statements, with the gate | 8.3; 73 | 7.3; 68 | 52; 9,175 | 1,196; 8,520 | 48; 4,489 |
| ↳ the stock's statements | 8.0; 105 | 7.0; 103 | 169; 5,538 | 55; 1,012 | 35; 836 |
| ↳ its commit | 26; 169 | 34; 207 | 118; 655 | 78; 309 | 64; 326 |
| Update | 16; 113 | 16; 111 | 95; failed | 48; 5,669 | 64; failed |
| Read by key | 8.4; 83 | 7.5; 94 | 54; failed | 26; 4,555 | 38; failed |
| Operations that failed or never started | 0 | 0 | 51,205 | 11,692 | 170,317 |
| **For each write** | | | | | |
| Packets: routers'; between members | 35; 24 | 39; 12 | 19; 2.8 | 16; 2.2 | 13; 3.2 |
| Requests; log entries; syncs | 12; 5.1; 12 | 12; 3.6; 7.5 | 15; 0.65; 1.2 | 12; 0.56; 0.95 | 13; 0.75; 1.3 |
| µs of CPU: Waybill; the tunnel; the job | 3,883; 6,883; 1,565 | 3,838; 7,363; 1,520 | 1,250; 1,140; 515 | 1,317; 1,499; 809 | 1,241; 1,240; 579 |
| **Machines, in % of their cores: nodes'; routers'** | | | | | |
| Stolen by the host | 17; 17 | 19; 10 | 16; 25 | 23; 14 | 23; 25 |
| Idle | 53; 62 | 58; 75 | 34; 24 | 36; 33 | 39; 27 |
| **Threads, in % of a core: running; waiting for one** | | | | | |
| A hub's deciding thread | 29; 6 | 26; 3 | 77; 21 | 65; 18 | 65; 17 |
| ↳ its link thread and workers | 0; 0 | 0; 0 | 50; 106 | 53; 65 | 56; 53 |
| Another primary's deciding thread | 18; 7 | 18; 3 | 48; 18 | 48; 15 | 44; 14 |
| A router's thread | 27; 4 | 18; 2 | 49; 29 | 32; 29 | 44; 27 |
| **Waiting** | | | | | |
| Requests that wait in primaries | 2.5 | 2.2 | 11,580 | 2,080 | 856 |
| In the gate's lines: for the router; the network; a group | | 0; 0; 0 | | 1,009; 1,314; 38,178 | 29,303; 10,691; 11,938 |
| A second: lock waits; wounds; reruns | 77; 0.65; 0.95 | 94; 1.6; 4 | 28,307; 926; 1,741 | 15,278; 267; 538 | 11,331; 210; 310 |

"Failed" means that over 1% of those operations failed, or had not started 5 s after the end. The last column's failures were on the eight routers that lost over a quarter of their time.

## What stands between us and twice the hardware's limit

Within a factor of two, these machines would do over 300,000 writes a second, and a move at the peak would take 100 ms. In order:

1. **Slow machines.** Under load a fifth of the nodes' machines lost over 40% of their time, and had round trips of 9 to 24 ms where the best had 3. Which ones changed within minutes, so choosing well at the start did not last.
   Their primaries kept the lead, since only echoes of over 50 ms counted. In seven of the nine loaded runs, a hub's machine lost a third or more, and nearly all of the gate's line was for that group: 37,057 of 38,178 in the table.
   One such hub could not carry 21,000 writes a second. When it was killed, the median move fell from 680 ms to 130. [Primaries now leave such machines](../decisions/slow-machines.md), which [the third run](where-the-time-goes.md) tried.
2. **The hubs' deciding threads.** With all three on good machines and forty routers, they ran 75 to 81% of the time and waited for the rest, at 3,400 to 3,800 statements a second. Four times the rate cannot pass through them.
   They run 26% at a tenth of the peak and 55 to 60% at half, so much of the cost is for each turn. The profile is flat: the kernel 14 to 19%, the allocator 13, RocksDB 10 to 12, and copying and comparing 10.
   What grows with the queue is about 7%, led by `review_waiters` and `Transactions::overlapping`.
3. **Packets.** The tunnel costs more than Waybill does. A machine's round trip doubles at about 12,000 packets a second each way, which leaves seven of routers' packets for each write, and they send 13 to 16.
4. **Routers on slow machines.** One that loses a quarter of its time cannot do 3,500 writes a second. Each generator has only its own router, so that one decides the p99; a driver that knew them all could avoid it. Their threads are 41% in the kernel.
5. **The busiest item passes 14 to 23 moves a second,** of 189. It kept up with 20, and fell behind at 47. A hub was slow in both runs, so that is a floor. The older build's collapsed at 95, [where its own router's round trip was 29 ms](../decisions/what-a-hold-is-made-of.md#the-collapse-at-full-size-was-a-cap).
6. **Rounds that wait for the slowest of several groups.** At a tenth of the peak a move takes three times its limit, and over half of it is the commit, since one round trip in a hundred takes 38 ms.
7. **A claim doubles a write,** at every load: 8 to 16 ms, and 21 to 44. A read by key takes as long as a replicated write.

Disks do not matter here, with log writes of 1 to 1.6 ms. Nor does loss: about 0.05% of packets were sent again.

## The other answers

**The gate is quiet on a sound path, and settles under a slow machine's capacity.** Nothing waited at a tenth of the peak, and routers that lost under a fifth of their time had next to no line of their own.
But a hub that lost two thirds of its time did 1,219 statements a second with 1,963 commands in line, and then 1,558 when more was offered. An ordinary group did 809 with a line, and then 1,518.
We take it that longer queues make larger batches there, and that stolen time is no queue that a limit could drain. The waits were also uneven: behind one full hub, sound routers' median moves ran from 0.65 to 5 s.
No metric gives a lane's limit, and the gate cannot be switched off, so this is inference.

**Holds save a tenth of the packets, and the second half of a round trip saves little.** With forty routers, 0, 50 and 100% took 20.3, 18.3 and 18.0 packets a write at the peak, and a second run at 100% took 16.5. At half the peak they took 26.7, 25.7 and 25.7.
Slow machines decided the throughput each time. The setting goes no higher.

**It is packets, and not bytes.** In the first run every machine sent plain datagrams while the cluster was idle. At 6,000, 12,000, 25,000 and 50,000 a second the median round trip was 2.6, 4.0, 9.8 and 23 ms.
The same 20 MB a second left it at 2.1 ms in 500 packets, and made it 10 in 25,000. In that run, one thread in each router halved the packets of three, but was full.

**Faults,** at 21,000 writes a second, caused no failure. At the median router, the slowest update took 1.0 s around a hub's killed primary, 1.4 s around a paused one, and 3.4 s around a zone's loss of power.
It had taken 2.3 s with no fault, so those are only bounds. Moves were still slow when the run ended, 13 s after the zone had returned.

**More cores do little for a node.** With six in place of four, a hub's thread still waited 17% of the time on a machine that was 40% idle, and 13% at a niceness of -15. Routers' threads waited 1.3 cores' worth on five cores, and 0.55 on eight.
So the last run should have five cores for nodes, and about thirty routers of eight, with spares.

## What went wrong, and wrong guesses

- **We expected the hubs to want cores.** We also expected that choosing by packets would find the crowded hosts. It does find them, but stolen time moves: one hub's machine lost 1% in one run and 50% in a later one.
- **Hashed `shardCollection` of an empty collection slows as a cluster ages.** The job's loading took 5 s at first, and 45 after twelve minutes. A profile shows each empty range's move carrying its donor's sessions.
- **The second run's control is spoilt.** Nodes' machines began it while the routers' were still forming the cluster. Its idle round trip may be a little high.
- **Not tried:** `--wide`, the burst, data beyond the cache, and any rate above the peak.
- In the first run the job ran out of ports, which caused some of its failures. `--clients 140000` avoids that.

[The slice](../decisions/the-slice.md) shows little of this. It delays every packet alike, has no jitter and no slow machine, and only one hub. Its counts are close.
