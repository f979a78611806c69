# A router's threads follow its load

*2027-01-08 · speed · current*

**Problem.** Routers take a third of all CPU. They used threads by the number of their clients, and four at most. So a router on four cores had one thread, and filled before anything else did,
while a large idle pool was spread over four threads that slept between requests.

**The profile.** Through the Go driver a write and its read are 2.7 commands, 7 sends and 16 system calls. Half of the samples are in the kernel, 34% under `sendto`. Copies are 7%, the allocator 4%,
reading a command's fields and checking its BSON 3%, and its shape under 1%. The same work costs a third less on one thread than on three, which is more than all of those together.

## Options

Five groups and two routers, through the Go driver for 3 s, three times in turn, on 32 AMD EPYC cores. The builds had no LTO, and the host was a slow one.

| | Writes per CPU-second | Routers' µs a write | Median move, ms |
|---|--:|--:|--:|
| **At 5,835/s.** By the number of clients: three threads | 820, 795, 789 | 465, 484, 490 | 12.3, 11.8, 11.8 |
| One thread, 96% busy | 982, 949, 955 | 329, 327, 333 | 20.9, 13.5, 15.8 |
| Another whenever one is 85% busy | 797, 782, 798 | 483, 497, 481 | 11.5, 11.9, 11.7 |
| **Flat out.** By the number of clients: two | 1,192, 1,347, 1,211 | 346, 298, 341 | 20.7, 17.9, 20.1 |
| Another whenever one is 85% busy | 1,029, 1,164, 1,082 | 455, 416, 454 | 21.4, 16.3, 17.7 |

**The first rule was wrong, because a busy thread is not a full one.** A thread now passes clients on only when it is 94% busy, and either has turns of 2 ms or stays so for 200 ms.
It gives them all up when the earlier threads would then be at most 80% busy.

A client moves when its next request has arrived and before that is read, so idle connections cost nothing, and no request crosses threads. Its login, TLS session and counters go with it;
sessions and cursors belong to the process already. One that has not logged in stays where it is. A quarter of the threads start at once, and the rest as they may be needed, since each keeps a link to every node. None stops.

A model of the rule found two faults. Threads reserved room on each other, and one with a single costly client held a reservation for ever. And with one threshold for both directions, clients never stopped moving.

## Smaller changes

`Box::pin` builds a future on the stack first. So the rare paths of the functions that every command polls gave those frames of 40 to 90 KB, each page of which is probed at every poll.
Building most of them out of line took the sum of the hot frames from 739 KB to 524. A request in flight, which takes 1.2 KB, is boxed.

## Measured

[Later runs](../measurements/short-runs-of-b783262a.md#cpu-by-role) time the final rule on a quiet machine. These are two runs of 3 s in turn, on a shared one with a load average above 50. The later build also has the smaller changes and an hour of other work, whose gains were not measured apart.

| Routers' µs a write, and their switches between threads | Before | After |
|---|--:|--:|
| Five groups at 2,000/s, with 1,000 connections | 856, 778; 5.3, 4.5 | 665, 567; 2.7, 2.2 |
| One group, flat out | 304, 331; 0.8, 0.9 | 234, 236; 0.4, 0.4 |

The median move was 16.2 and 16.9 ms before in the first row, and 16.0 and 22.3 after, which is too noisy to tell.
