# What a request costs a router

*2027-01-10 · speed · current*

**Problem.** Five groups flat out were to do 2,200 writes per CPU-second, and did 1,250. **They now do 1,280, so the target is missed.** This page accounts for the routers' share, and says what would close the gap and at what price.

**Method.** Release builds without a profile took turns three times, on a quiet virtual machine of 32 AMD EPYC cores. Five groups and two routers served the Go job with 256 clients, for 3 s. Every audit was clean.
The variants are switches in the commit "server: try later spreading, and holds that follow a link's density, by switches".

## The account

These are for a write and its read, which are 2.7 commands and about eleven requests.

| | Four threads in each router, 63% busy | One full thread |
|---|--:|--:|
| CPU, µs | 285 | 147 |
| Sends: to clients; to nodes | 2.7; 3.9 | 2.7; about 0.1 |
| Receives; waits for events; wake-ups of other threads | 4.1; 2.5; 0.23 | 2.8; 0.07; 0 |
| Sleeps | 0.45 | 0.01 |
| The kernel's share | 37% | 25% |
| Copying; the allocator | 5%; 3% | 10%; 5% |

The second column's counts are of 0.4.0, and its shares of b746c952 with its profile, both on a Xeon. Allocations and polls were not counted.

**The roofline** for one full thread is its 5.6 system calls, which take about 35 µs, and perhaps 10 more for reading and writing 7 KB of BSON. We are at three times that, and with four threads at six.
The rest is flat. By source file, nothing but the sockets and the allocator has over 5%, and the largest single line has 1.4%. **The same code takes 180 µs in small turns and 110 in large ones,** which we put down to cold caches.

## What was tried

| | Writes a second | Per CPU-second | Routers' µs | Primaries' µs | Move p50, ms |
|---|--:|--:|--:|--:|--:|
| b746c952 | 16,577; 15,905; 16,439 | 1,295; 1,233; 1,254 | 281; 305; 302 | 373; 383; 383 | 21.6; 21.8; 21.8 |
| **Smaller futures (ships)** | 16,732; 16,469; 16,543 | 1,307; 1,275; 1,272 | 270; 282; 287 | 376; 382; 386 | 21.2; 21.5; 21.2 |
| And a thread shares its clients only once its turns take 0.5 ms | 16,459; 16,475; 16,360 | 1,340; 1,297; 1,322 | 246; 275; 253 | 385; 381; 385 | 22.0; 21.5; 21.9 |
| Or 2 ms | 12,632; 12,652; 13,066 | 1,934; 1,896; 1,948 | 157; 161; 157 | 232; 234; 228 | 32.4; 32.5; 32.0 |
| Holds of 0.25 to 0.5 ms, whatever the round trip | 15,943; 16,608; 16,941 | 1,313; 1,308; 1,337 | 257; 268; 277 | 377; 374; 356 | 22.4; 21.5; 21.0 |
| For transactions too | 15,505; 16,263; 16,296 | 1,275; 1,274; 1,295 | 282; 292; 276 | 372; 368; 370 | 23.6; 22.9; 22.9 |
| With turns of 0.5 ms as well | 15,685; 15,972; 16,320 | 1,319; 1,357; 1,315 | 260; 249; 271 | 367; 359; 365 | 23.9; 23.9; 22.8 |
| b746c952 with `router_threads=1` | 13,564; 12,814; 12,600 | 2,009; 1,928; 1,938 | 143; 153; 156 | 232; 232; 233 | 29.2; 32.3; 33.0 |
| Smaller futures, likewise | 14,019; 12,770; 13,489 | 2,043; 1,917; 1,993 | 139; 155; 147 | 226; 235; 229 | 28.0; 32.6; 30.7 |

**Smaller futures save a router 4 to 8%,** and a full thread nothing that stands out from the noise. That row has [the gate's ramp](a-gate-for-rushes-and-jitter.md) too. Its three parts were not measured apart:

- An `async fn` keeps each argument twice, so a request of 360 bytes was in a `find`'s 9.8 KB about eight times. Requests and answers are now boxed, and a scan's plan is borrowed.
- `Box::pin` built each handler's future on the stack, and copied all of it. `in_box` allocates first.
- Requests in flight were kept in a tree by group, which only elections and the gate read. It is now a list that is tidied lazily.

**One full thread gives 2,000 writes per CPU-second, and the primaries save more than the routers do.** But it does a fifth fewer writes, and a move takes half as long again. Latency comes first in the main job, so that is not the default.
An operator who wants it sets `router_threads=1`.

**Turns of 0.5 ms were not kept.** They gain 3% flat out. But a thread that is nearly full would then keep its clients, and each of a move's two dozen visits to it would wait longer. That cost was not measured.

## Wrong guesses

- **We expected a tenth from the futures,** since copying was a tenth of a full thread's samples. Those copies mostly paid for first touching cold memory, which the next writer now does.
- **We expected holds to stand in for long turns.** They save sends, and leave the turns as small, so the code stays as cold.
- **Holding transactions too saved nothing,** and cost a move 7%.

## When a link holds

A hold of half a round trip cost plain reads and updates [a fifth more time at 1 ms](../measurements/gate-links-and-riders-together.md), to save one packet in fourteen. On a hundred machines the same setting saved a tenth of the packets, and a fifth of the round trip.
By our arithmetic both links expect about 0.4 of another message during a hold, so density alone cannot tell them apart. A link now needs 0.5, or the old 0.1 once its round trip is half as long again as its least.
**That has only its unit test.** By the earlier figures with no hold, the slice at 1 ms should go from 17 packets to 18, and an update from 9.4 ms to 7.8.

**Seven packets for each write are out of reach of holds.** Sixty links would each have to send only every 5 ms, transactions' messages included, and a move has twelve round trips.
