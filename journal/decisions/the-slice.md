# The slice: parts of the full-size cluster, on one machine

*2027-01-10 · performance · current*

**Problem.** A run at full size takes hundreds of cores, and a small cluster on loopback hides what bound there: packets, round trips and the hubs.
So `make slice` runs three small clusters, in each of which one kind of process has its true load. [The baseline](../measurements/slice-baseline.md) has its figures.

## Delaying packets

The kernel has no netem, so processes hold packets on tap devices. Each also does the receiver's kernel work, and wakes it. These are single runs at the peak, with 1 ms asked for.

| Option | Real round trip, p50, ms | |
|---|--:|---|
| One line for each of three paths | 23 in `groups`, 125 in `hub` | A line filled at about 70,000 packets a second, and we were measuring its queue |
| Two for each of the routers' paths | 2.2 in `hub` | The host stole time, and the hub fell behind |
| Six that spin; or six that sleep, with idle cores kept awake | 2.4; 2.1 in `groups` | Undecided: the host stole three to five cores, and the server was the `quick` build |
| **Five, shared by a hash of the connection** | 1.3 in `groups`, 1.7 in `hub` and `router` | Chosen. They are 74 to 85% busy, much of it their own ticks |

With the last came a warm-up that rises in steps, and a probe that does not wait for a core. The slice now reports every set of cores' load, and stolen time.

**Wrong guesses.** We took a line to pass 150,000 packets a second. We also took a machine that runs nothing else to be quiet.

## Against the prototype

The prototype ran a release with a profile, three routers and Xeon cores. The slice had no profile, twenty routers and EPYC cores. We did not separate those causes.

| 6f5f76c9 | Prototype | Slice | Why |
|---|--:|--:|---|
| Move p50; p99, ms | 13.7; 20 | 18.0; 27 at best | A floor of nine round trips is 11.7 ms at 1.3, and not 9.9. A write also costs 1,500 µs of CPU here, and about 900 there |
| The busiest item's capacity | 300 | 195 | Each hold is longer, so its 189 moves leave almost no slack |
| The hub's deciding thread | 67 to 72% | 63% | Its link thread runs another 45%, and a worker 20% |
| Requests for each write | 11 | 10.9 (7d2594bc) | |
| Packets between routers and nodes | 21 | 20.5 | |
| Packets between members | 6.6 | 3.5 | A group proposes about 1,040 entries a second at half the peak and at the whole, with four packets each. The 6.6 was on loopback, where entries probably go more often |

## The starvation at full size

There, a third of the moves were not done, with a p99 of 22 to 30 s. These are single runs of `hub`, with even items and 10 ms asked for:

| `--hub-cores` | Real round trip, ms | Moves done, of 2,800 | p99 | Deciding thread: ran; waited |
|---|--:|--:|--:|--:|
| 3 | 20 (the host stole 1.7 cores) | All | 403 ms | 68; 0% |
| 2.67 | 11 | All | 293 ms | 52; 32% |
| 2.67, with the first, saturated lines | 95 | 1,864 | Many never started | 61; 33% |
| 0.67, likewise | 45 | 1,770 | Many never started | 35; 63% |

The last two do not count: the lines were full, and plain writes waited for clients too.

**With two thirds of a core for the hub's whole process, and the five lines, it does fall behind.** These runs are of 011816ed with its profile, for 10 s each:

| Real round trip, ms | Moves done, of 2,800 | p50; p99 | Backlog at the end | Requests for each write |
|--:|--:|--:|--:|--:|
| 10.6 | 1,658 | 7.3 s; over 1% failed or never started | 65,112 | 38 |
| 10.4 | 1,519 | 6.5 s; likewise | 61,430 | 38 |
| 4.0 | 2,250 | 2.3; 4.8 s | 27,487 | 27 |

That is the collapse of the moves, but not its unfairness: plain writes and reads fell behind too, since nearly all of this part's go to the hub, and share its clients.
Its deciding thread also ran only 32% of the time, against 60 to 67% at full size. At 2.67, which matches that, nothing starves. What that lacks is not yet known:
the hub's link thread and workers keep whole cores; it gets about 4,600 claims a second, and not 5,800 (reasoned); routers and other primaries lose no time; and the delay has no jitter.

`hub` at twice the peak collapses, with the deciding thread at 90%, but the job's and the routers' cores are then 80 to 86% busy too. So that row measures this machine as well as the hub.
