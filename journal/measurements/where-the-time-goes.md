# Where the time goes at full size

*2027-01-10 · performance · record*

**35824320 does not hold the peak on sixty groups, and on these machines misses the p99 of 25 ms at every rate.** Nineteen of twenty routers kept up with 59,500 writes a second of even items, for 12 s.
Machines are a quarter to a third idle at the peak. Requests wait for a network that packets have filled, for three full threads, and then for each other's locks.
No answer was wrong, and all ten audits were clean.

## The questions

One machine cannot answer these, since a packet on loopback is nearly free and no machine there is slower than another.

1. What rate does 35824320 hold on sixty groups, and where does the time go at that rate and at the peak?
2. An earlier run saw a bare round trip grow fivefold with the load, and counted no packets. Do packets saturate the network, or bytes, or neither?
3. What are denser links worth: how do one, three and six threads in each router compare?

## Method

Sixty virtual machines of four cores held 183 nodes, with `cache_mib=512`. Twenty of eight cores each held a router and the Go job. They were the 80 of 88 with the least time stolen while every core worked.
This is the release build, with the usual schema, 500,000 documents and no TLS. The data fits the cache, so only the machines and the rate are at full size.
Each column is the last 22 s of one run, after a warm-up. Routers had three threads, except in the last two columns. `even` and those two have even items, and the rest have the busiest item at its true share.
[`benchmarks/full_size`](../../benchmarks/README.md#at-full-size) made the tables; [its whole output](performance/35824320-at-full-size.txt) has four more runs.

80 machines have 400 cores, from 0.61 to 1.58 times the median speed. Idle, a round trip takes 2.05 ms and a sync 0.12 ms. A packet costs at least 31 µs of processor time.
Seconds of forming, until half; 90%; the last of 80 machines had finished: 1.4; 14; 14.

**The network is tunnels in user space, on crowded hosts, and is much slower than a real one.** Under load a sixth to a quarter of all time was stolen, and up to 69% of one machine's.
Compare later runs by their counts, and by their times only beside their round trips.

**The limits.** With a round trip R and a sync s, the median move must wait for 10R + 3s in turn, an update for 4R + 2s, and a read for R.
The limit on the rate is 400 cores over the least that a write and its read could cost: 73 µs of system calls and storage in large batches, 3.8 packets at the control's lowest cost, and what the job itself spent in that run.
It leaves out queries and the hubs.

## The table

| Run | tenth | half | even | peak | one-thread | six-threads |
| --- | --: | --: | --: | --: | --: | --: |
| **Requests: times in ms, as p50; p99** |  |  |  |  |  |  |
| Writes a second: offered; done | 7,000; 7,001 | 35,000; 34,728 | 70,000; 65,844 | 70,000; 62,171 | 70,000; 62,514 | 70,000; 61,566 |
| Moves a second: offered; done | 1,039; 1,039 | 5,252; 5,097 | 10,460; 8,842 | 10,487; 5,612 | 10,496; 7,798 | 10,491; 5,302 |
| Routers that kept up | 20 | 18 | 10 | 0 | 13 | 0 |
| The limit, in writes a second | 228,000 | 372,000 | 566,000 | 451,000 | 519,000 | 487,000 |
| Bare round trip | 2.6; 32 | 4.9; 66 | 8.1; 90 | 8.0; 60 | 4.3; 33 | 8.4; 120 |
| Move | 55; 356 | 146; 22,938 | 545; failed | 4,915; 99,090 | 350; failed | 8,061; failed |
| ↳ its limit, at the idle round trip; at this one | 21; 26 | 21; 50 | 21; 81 | 21; 81 | 21; 44 | 21; 84 |
| Update | 16; 113 | 39; 811 | 95; failed | 92; 12,845 | 77; failed | 111; failed |
| ↳ its limit, at the idle round trip; at this one | 8.4; 11 | 8.4; 20 | 8.4; 33 | 8.4; 32 | 8.4; 18 | 8.4; 34 |
| Read by key | 8.4; 83 | 22; 680 | 54; failed | 51; 12,255 | 50; failed | 59; failed |
| ↳ its limit, at the idle round trip; at this one | 2.0; 2.6 | 2.0; 4.9 | 2.0; 8.1 | 2.0; 8.0 | 2.0; 4.3 | 2.0; 8.4 |
| Snapshot of five groups | 34; 177 | 74; 983 | 1,335; failed | 4,620; 16,712 | 171; failed | 3,998; failed |
| Move, at the median router | 50; 247 | 139; 578 | 479; 2,261 | 3,867; 23,200 | 303; 1,573 | 3,326; 21,103 |
| Move of the busiest item | 52; 239 | 23,200; 25,690 | none | 77,595; 106,430 | none | none |
| Move of any other item | 55; 356 | 143; 3,555 | 545; failed | 4,588; 32,244 | 348; failed | 8,061; failed |
| ↳ queued | 0.23; 7.5 | 0.59; 256 | 1.1; 25,166 | 6.0; 23,724 | 0.62; 24,248 | 8.0; 46,924 |
| ↳ reruns | 0; 0 | 0; 1,163 | 0; 9,568 | 0; 19,530 | 0; 10,748 | 0; 27,263 |
| ↳ pallet | 8.3; 73 | 22; 770 | 52; 9,175 | 58; 17,826 | 46; 20,316 | 70; 16,712 |
| ↳ stock | 8.0; 105 | 28; 1,122 | 169; 5,538 | 387; 5,800 | 84; 3,424 | 467; 8,978 |
| ↳ rest | 6.7; 88 | 21; 338 | 55; 614 | 40; 762 | 43; 1,090 | 41; 1,155 |
| ↳ commit | 26; 169 | 57; 416 | 118; 655 | 106; 1,016 | 84; 987 | 111; 1,253 |
| In the whole run: failed; wrong; audit | 0; 0; clean | 0; 0; clean | 51,205; 0; clean | 22,587; 0; clean | 115,789; 0; clean | 50,498; 0; clean |
| **The job's phases: seconds until half; 90%; the last had finished** |  |  |  |  |  |  |
| Seconds of arrivals, with the warm-up | 24 | 26 | 40 | 30 | 40 | 40 |
| Loading | 3.4; 3.6; 3.6 | 4.7; 4.8; 4.9 | 5.1; 5.2; 5.2 | 14.1; 14.3; 14.4 | 9.4; 9.6; 9.6 | 15.4; 15.5; 15.5 |
| The run and its drain | 24.1; 24.5; 24.5 | 26.2; 29.3; 50.8 | 42.1; 60.3; 66.8 | 49.1; 80.8; 136.6 | 40.3; 59.1; 62.9 | 55.8; 88.6; 92.3 |
| The audit | 1.9; 3.1; 3.5 | 1.4; 1.8; 2.1 | 1.6; 2.5; 3.2 | 1.5; 2.4; 2.6 | 1.7; 2.5; 2.6 | 2.1; 2.5; 3.0 |
| **Machines' time, in % of their cores: nodes'; routers'** |  |  |  |  |  |  |
| Computing: Waybill's own code | 4; 2 | 8; 6 | 14; 11 | 15; 11 | 13; 7 | 14; 13 |
| Computing: the job | 0; 7 | 0; 19 | 0; 21 | 0; 27 | 0; 23 | 0; 24 |
| Sending and syncing: Waybill in the kernel | 5; 2 | 8; 5 | 8; 7 | 9; 7 | 8; 3 | 9; 9 |
| Sending: the tunnel | 14; 9 | 20; 15 | 21; 15 | 21; 16 | 17; 11 | 23; 18 |
| Kernel threads | 7; 3 | 9; 4 | 8; 3 | 8; 3 | 8; 3 | 8; 3 |
| This sampling, and the rest | 1; 1 | 1; 1 | 1; 1 | 1; 1 | 1; 1 | 1; 1 |
| Stolen by the host | 17; 17 | 17; 26 | 16; 25 | 15; 18 | 18; 20 | 13; 16 |
| Idle, awaiting the disk | 1; 0 | 1; 0 | 1; 0 | 1; 0 | 1; 0 | 1; 0 |
| Idle | 53; 62 | 39; 32 | 34; 24 | 32; 23 | 37; 37 | 34; 23 |
| µs for each write: Waybill; the tunnel; the job | 3,883; 6,883; 1,565 | 1,588; 2,080; 884 | 1,250; 1,140; 515 | 1,373; 1,233; 697 | 1,055; 941; 579 | 1,459; 1,339; 630 |
| **Threads, in % of a core: running; waiting for a processor** |  |  |  |  |  |  |
| A hub's primary: deciding | 29; 6 | 54; 21 | 77; 21 | 75; 22 | 67; 22 | 75; 22 |
| ↳ its link thread and workers | 0; 0 | 17; 32 | 50; 106 | 52; 108 | 46; 75 | 55; 102 |
| ↳ its log, store and the rest | 2; 0 | 6; 3 | 11; 10 | 10; 9 | 11; 6 | 8; 9 |
| Another primary: deciding | 18; 7 | 36; 14 | 48; 18 | 47; 21 | 43; 14 | 49; 20 |
| ↳ its link thread and workers | 0; 0 | 0; 0 | 5; 11 | 11; 24 | 1; 3 | 10; 21 |
| ↳ its log, store and the rest | 1; 1 | 4; 3 | 7; 5 | 7; 5 | 7; 4 | 7; 5 |
| A secondary, all threads | 8; 5 | 11; 12 | 13; 17 | 12; 18 | 13; 13 | 12; 17 |
| A router's thread that is in use | 27; 4 | 36; 24 | 49; 29 | 48; 36 | 82; 12 | 29; 45 |
| ↳ how many each router uses | 1 | 2.3 | 2.9 | 3 | 1 | 5.9 |
| The tunnel's busiest thread, beside nodes | 30; 5 | 42; 8 | 45; 10 | 45; 10 | 37; 9 | 49; 10 |
| The same, beside routers | 33; 2 | 56; 9 | 66; 8 | 68; 8 | 37; 8 | 79; 5 |
| **Sending and disks** |  |  |  |  |  |  |
| Thousands of packets a second, in and out: a node's machine; the busiest; a router's | 9.8; 15; 12 | 21; 33; 42 | 27; 39; 69 | 27; 38; 65 | 15; 19; 26 | 33; 69; 89 |
| MB a second, likewise | 2.1; 3.0; 2.5 | 7.7; 11; 11 | 14; 19; 21 | 13; 17; 21 | 12; 18; 19 | 13; 26; 23 |
| Packets for each write, with bare acknowledgements: all; routers'; between members | 59; 35; 24 | 30; 24; 6.3 | 21; 19; 2.8 | 23; 20; 2.8 | 11; 7.9; 3.1 | 29; 26; 3.0 |
| Retransmissions, in % of packets; timeouts a second | 0.03; 0 | 0.05; 0.17 | 0.08; 2.3 | 0.04; 0 | 0.03; 0 | 0.09; 11 |
| For each write: requests; log entries; syncs | 12; 5.1; 12 | 12; 1.5; 3.1 | 15; 0.65; 1.2 | 17; 0.66; 1.3 | 13; 0.73; 1.5 | 18; 0.69; 1.3 |
| A node's disk: % busy; MB a second; ms for a log write | 0; 0; 0.61 | 0; 0; 0.65 | 0; 0; 0.75 | 0; 0; 0.75 | 0; 0; 0.70 | 0; 0; 0.71 |
| **What requests wait for: probes in ms, as p50; p99** |  |  |  |  |  |  |
| The router: a ping | 0.80; 11 | 1.6; 29 | 3.4; 105 | 3.6; 116 | 7.5; 103 | 2.6; 90 |
| And a primary, confirmed: a read | 8.3; 67 | 20; 144 | 43; 1,291 | 41; 4,812 | 30; 1,185 | 42; 3,213 |
| And replication: a plain write | 8.5; 73 | 19; 136 | 39; 1,001 | 40; 6,108 | 29; 1,251 | 42; 2,432 |
| And a claim: a retryable write | 15; 89 | 35; 238 | 75; 1,383 | 77; 4,293 | 49; 1,360 | 78; 2,235 |
| Operations under way, on average; at the end | 353; 372 | 7,164; 9,435 | 120,546; 172,476 | 151,058; 262,837 | 211,352; 318,831 | 208,106; 301,712 |
| Requests that wait for a lock or a turn: all; at hubs | 2.5; 1 | 1,430; 566 | 11,580; 7,112 | 38,490; 24,963 | 3,504; 1,398 | 40,135; 27,552 |
| A second: lock waits; wounds; reruns; refusals | 77; 0.65; 0.95; 0 | 4,131; 100; 206; 0 | 28,307; 926; 1,741; 0 | 31,017; 2,961; 5,230; 10,642 | 16,453; 531; 1,393; 0 | 33,122; 3,140; 6,746; 11,315 |
| A second: waits for a client; for a connection | 0; 1.5 | 0; 2,010 | 10,672; 14,431 | 11,711; 21,314 | 32,834; 24,519 | 25,768; 28,828 |
| Changes of primary; campaigns | 4; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

"Failed" means that over 1% of those operations failed, or had not started 5 s after the end. The phases from `queued` to `commit` are those of the other items' moves.
Machines' shares cover the arrivals only, so they end before the first generator finishes.

## What it implies, in order of size

1. **Send fewer packets from routers.** They are 19 of a write's 21 at the peak. The tunnel and the kernel's threads take 29% of the nodes' cores, and Waybill 22%.
   A round trip is four times its idle length, and ten times at a router's machine. To stay within twice, a machine may send about 12,000 packets a second, which leaves routers **seven packets for each write**.
2. **Stop a backlog from feeding itself.** From half the peak to the peak, wounds rise from 32 a second to between 900 and 3,000, and requests for each write from 12 to between 15 and 17.
   Three runs at the peak with three threads (`even`, `peak` and `again-3`) did 8,842, 5,612 and 5,552 moves a second, while plain writes nearly kept up. The stock's statements are then a move's longest phase, and the slowest moves queue and rerun.
3. **Give the hubs' deciding threads less to do.** They run or wait for a processor 97 to 98% of the time, and about two thirds of all waiting requests are there in `even` and `peak`. Fewer packets do not free them: with one router thread it is 89 to 97%.
4. **The busiest item needs a shorter hold.** It is served at 19 moves a second, and collapses at 95, with a round trip of 4.9 ms ([its own router's was 29](../decisions/what-a-hold-is-made-of.md#the-collapse-at-full-size-was-a-cap)). It makes the longest tail: in `peak`, 90% of generators had finished after 81 s, and its own after 137.
5. **One stalled router decides the p99.** In the steps below, one whose machine lost 54 to 68% of its time fell behind from 28,000 writes a second, and never caught up. The p99 was then 21 to 36 s, and 0.5 to 1.8 s at the median router.
   Each generator uses only its own router. A driver that knew all twenty could have avoided it.
6. **A claim nearly doubles a write,** at every load: 8.5 to 15 ms, 19 to 35, and 39 to 75. A read by key takes as long as a replicated write.

Disks do not matter here: a log write takes under 1 ms. Nor does loss: under 0.1% of packets were sent again.
At a tenth of the peak, a move takes 2.6 times its limit. Half of that time is its commit, which waits for the slowest of several groups while one round trip in a hundred takes 32 ms.

## It is packets, and not bytes

For a control, every machine sent plain datagrams to the others while the cluster was idle.

| Each machine offers, a second | Sent; received | MB sent | Round trip: p50; p90; p99 | The tunnel, % of a core | % stolen | µs of CPU a packet |
| --- | --: | --: | --: | --: | --: | --: |
| Nothing | 875; 948 | 0.09 | 2.0; 5.6; 16 | 19 | 6 | none |
| 6,000 of 100 bytes | 6,845; 6,840 | 0.86 | 2.6; 9.8; 42 | 75 | 16 | 152 |
| 12,000 of 100 bytes | 12,832; 12,822 | 1.6 | 4.0; 19; 56 | 98 | 19 | 102 |
| 25,000 of 100 bytes | 25,798; 25,767 | 3.3 | 9.8; 36; 108 | 118 | 17 | 59 |
| 50,000 of 100 bytes | 50,559; 50,272 | 6.5 | 23; 64; 284 | 123 | 14 | 31 |
| 500 of 40,000 bytes | 1,392; 1,720 | 20 | 2.1; 7.7; 24 | 32 | 11 | 520 |
| 6,000 of 3,333 bytes | 6,838; 6,839 | 20 | 2.8; 14; 55 | 76 | 16 | 153 |
| 25,000 of 800 bytes | 25,777; 25,704 | 21 | 10; 37; 128 | 120 | 15 | 59 |

The same 20 MB a second leave the round trip alone in 500 packets, and make it five times as long in 25,000. Packets of 100 and of 800 bytes cost the same.
The job falls on about the same curve: at the peak a node's machine sends 13,500 a second and has 5 ms, and a router's 33,000 and has 20 to 23.

## Every step, and router threads

| Run | Offered | Done | Moves done | Routers that kept up | Move | At the median router | Round trip | Packets a write | Requests a write | Wounds a second |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| tenth | 7,000 | 7,001 | 1,039 | 20 | 55; 356 | 50; 247 | 2.6; 32 | 59 | 12 | 0.65 |
| half | 35,000 | 34,728 | 5,097 | 18 | 146; 22,938 | 139; 578 | 4.9; 66 | 30 | 12 | 100 |
| even | 35,000 | 34,816 | 5,184 | 19 | 139; 1,044 | 135; 485 | 5.1; 47 | 30 | 12 | 32 |
| even | 70,000 | 65,844 | 8,842 | 10 | 545; failed | 479; 2,261 | 8.1; 90 | 21 | 15 | 926 |
| one-thread | 35,000 | 34,700 | 5,152 | 18 | 136; 4,325 | 135; 408 | 4.4; 32 | 24 | 12 | 45 |
| one-thread | 70,000 | 62,514 | 7,798 | 13 | 350; failed | 303; 1,573 | 4.3; 33 | 11 | 13 | 531 |
| six-threads | 35,000 | 34,560 | 5,069 | 17 | 156; 25,035 | 141; 741 | 5.1; 76 | 32 | 13 | 170 |
| six-threads | 70,000 | 61,566 | 5,302 | 0 | 8,061; failed | 3,326; 21,103 | 8.4; 120 | 29 | 18 | 3,140 |
| peak | 70,000 | 62,171 | 5,612 | 0 | 4,915; 99,090 | 3,867; 23,200 | 8.0; 60 | 23 | 17 | 2,961 |
| steps | 17,500 | 17,482 | 2,582 | 20 | 100; 1,253 | 91; 305 | 3.6; 62 | 40 | 12 | 15 |
| steps | 28,000 | 27,734 | 4,072 | 19 | 135; 21,234 | 116; 514 | 4.3; 86 | 33 | 12 | 101 |
| steps | 38,500 | 37,514 | 5,492 | 19 | 145; 33,817 | 138; 618 | 5.1; 70 | 29 | 12 | 93 |
| steps | 49,000 | 49,040 | 7,127 | 19 | 223; 33,423 | 209; 930 | 6.5; 63 | 26 | 13 | 208 |
| steps | 59,500 | 58,942 | 8,374 | 19 | 342; 35,914 | 322; 1,810 | 7.7; 71 | 24 | 13 | 313 |
| again-1 | 70,000 | 63,292 | 8,217 | 0 | 967; failed | 807; 9,961 | 4.2; 35 | 9.2 | 15 | 1,331 |
| again-2 | 70,000 | 60,139 | 6,684 | 0 | 1,860; failed | 1,303; 23,200 | 7.7; 52 | 21 | 16 | 2,410 |
| again-3 | 70,000 | 59,394 | 5,552 | 0 | 6,816; failed | 4,948; 31,588 | 9.9; 78 | 23 | 17 | 2,837 |

`steps` and the three `again` runs have even items. Those three came last, with one, two and three threads, a shorter warm-up and half as many clients.

**Dense links are worth much, and are not enough.** One thread cut the packets by 47 and 60%, halved the round trip, and did as many writes as three, within 7%. It did 12% fewer moves in the first pair, and 48% more in the second.
Six were worse than three by every count. But one thread is full, at 82 to 87% running, and much of its batching comes from that: at half the peak it saves only a fifth of the packets.

## Why the last were last

| In peak | Round trip, p50 | Speed, % of the median | % stolen | % idle | Thousands of packets | MB | The tunnel runs, % | Its threads wait, % | Statements and pages | Requests waiting |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Nodes' machines, median | 4.7 | 101 | 11 | 34 | 27 | 13 | 87 | 178 | 2,848 | 134 |
| Hub g11-b | 4.0 | 93 | 2.4 | 25 | 38 | 17 | 95 | 130 | 6,705 | 6,160 |
| Hub g3-c | 4.5 | 115 | 2.0 | 25 | 36 | 16 | 101 | 173 | 5,954 | 8,130 |
| Hub g35-c | 6.7 | 112 | 17 | 22 | 30 | 16 | 78 | 232 | 5,103 | 10,673 |
| Among the slowest to reach | 28 | 112 | 67 | 8.4 | 13 | 13 | 48 | 945 | 1,977 | 5,492 |
| Among the slowest to reach | 17 | 100 | 45 | 13 | 17 | 12 | 69 | 600 | 2,872 | 524 |
| Among the slowest to reach | 13 | 123 | 49 | 20 | 18 | 12 | 58 | 509 | 2,234 | 34 |
| Routers' machines, median | 20 | 96 | 18 | 22 | 65 | 21 | 134 | 793 | 0 | 0 |
| Last in loading, and has the busiest item | 16 | 90 | 10 | 22 | 61 | 20 | 129 | 668 | 0 | 0 |
| Last in the run and its drain, and has the busiest item | 16 | 90 | 10 | 22 | 61 | 20 | 129 | 668 | 0 | 0 |
| Last in the audit | 20 | 93 | 18 | 7.7 | 17 | 9.0 | 84 | 630 | 0 | 0 |
| Correlation with nodes' round trips | 1 | -0.16 | 0.90 | -0.85 | -0.76 | -0.21 | -0.52 | 0.97 | -0.09 | 0.13 |

Within a run, **the slow machines are those whose time is stolen.** They have no more work and no slower processors, and they send fewer packets, since theirs pile up. The hubs have twice the work, and are not slow to reach.
The last generator to drain had the busiest item in `half` and `peak`. In `even` it lost 69% of its time, and had all of that run's failures. Forming waits for one router to add sixty groups in turn.
No process failed. A few primaries that answered late handed over to a secondary, four of them during `tenth`.

## Profiles

`perf` sampled every process for 4 s of `peak`. These are shares of each kind of thread's samples.

| Thread | Where its time goes |
|---|---|
| A hub's deciding thread | RocksDB 15%, the kernel 13, the allocator 13, copying and comparing 9, `shard::txn` 9. The largest functions of ours are `Shard::handle_timeout`, 3.8, and `Transactions::overlapping`, 3.4 |
| Its link thread | The kernel 82% |
| Its workers | The allocator 23%, the kernel 22, RocksDB 14, index keys and bounds 7 |
| A router's threads | The kernel 41%, polling futures and `Driver::run` 10, the allocator 6, copying 5 |

## What the slice misses

[The slice](../decisions/the-slice.md) delays every packet alike. Here the delay grows with the packets, so saving some is worth more than the slice can show, and a round trip's p99 is 7 to 14 times its median.
The slice also has no stalled router whose transactions hold locks, and only one hub. Its counts are close: it has 20 packets with data between routers and nodes for each write, and here there are 19 to 24 with acknowledgements.

## What went wrong, and wrong guesses

- **Spinning on every core does not find the crowded hosts.** The chosen machines lost 6% at most in that test. Stolen time came with packets, and partly moved from machine to machine. Choose by the control next time.
- **The job ran out of ports** on some machines in `peak`, `one-thread` and `six-threads`, which caused some of their failures. They have 16,384, and each generator may have 14,000 clients. `--clients 140000` avoided it.
- We took the tunnel to be one thread. It is two programs, which cost twice what that thread does, and probably most of the kernel's threads too.
- **`shardCollection` slows as a cluster ages, and the cause is not known.** With a hashed key on an empty collection it took 0.1 s at first, and 9.5 s and about 10,000 requests after twenty minutes.
  That is why loading grows from column to column. A ranged key still took 0.1 s, and dropping the old databases did not help.
  We suspect the sessions that each move of a range carries, but on six groups 64,000 sessions raised it only from 6 ms to 19.
