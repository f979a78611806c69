# The drills

*2027-01-04 · testing · current*

Each runs on real processes with the main job beside it, at 1,167 writes a second on each of five groups, and ends with
the full audit. These are single runs on 8-core virtual machines; [final-checks.md](../reviews/final-checks.md) has the last ones.

| `make drill NAME=` | Result | Aim |
|---|---|---|
| `prepared-failover` | 3,002 prepared; first write after 392 ms; all settled after 441 ms | 3 s; 5 s |
| `long-partition` | 4,095 operations rolled back; then 2.36 GB resynced in 37 s, with 100% of the rate kept and the move p99 at 19.8 ms, from 10.2 | 90%; twice |
| `coordinator-loss` | 10,000 in flight, 2,500 at each stage; all settled after 807 ms; statuses right from each router, and after a restart of everything | 5 s |

`make drill NAME=failover` strikes one group's primary twenty times in each way:

| Blow | Median | Worst | Slowest write to another group meanwhile |
|---|--:|--:|--:|
| SIGKILL | 29 ms | 50 ms | 12 ms |
| SIGTERM | 5 ms | 27 ms | 8 ms |
| SIGSTOP | 1,230 ms | 1,370 ms | 16 ms |
| cut off | 1,237 ms | 1,439 ms | 13 ms |

A kill is quick because the kernel closes the dead process's sockets. A machine that loses power closes nothing, and
costs what a cut does. A paused or cut-off router's locks were gone after 2.03 to 2.05 s.

**At ten times the size**, on one 8-core virtual machine beside 2,000 writes a second. The time grows no faster than the work.

| | Transactions | First write | All settled | The main job's longest gap |
|---|--:|--:|--:|--:|
| `prepared-failover` | 3,000 | 48 ms | 591 ms | 58 ms |
| | 30,000 | 223 ms | 6,232 ms | 322 ms |
| `coordinator-loss` | 10,000 | | 1,070 ms | 28 ms |
| | 100,000 | | 5,541 ms | 111 ms |

"All settled" includes the drill's own work: one Python process takes up to 10,000 replies, or updates every document. A process
could have only 20,000 connections, so beyond 10,000 the earlier clients hang up on their held commits. Staging 100,000 took twelve
minutes, since each parked commit looked at its hold twenty times a second and they filled the router's thread; they now look less
often the more there are.

**Staging choices.** A primary reports a prepare as in doubt after one second, so thousands cannot be held in place
unless routers are also told to ignore that; `holdBeforeSettle` does so, and is lifted with the blow. Showing that a
successor holds the locks needs the opposite, so `prepared-failover` kills again for that. In `long-partition` the burst goes through
[a router that is cut off too](../measurements/long-partition-burst.md); any other would rightly resend it to the successor, and the dropped
writes would appear after all. "Settled" is timed by a read or write that must wait for every lock, never by asking for
statuses, since asking settles.

**What they found.** The first runs of `long-partition` and `coordinator-loss` failed, on a machine with a load average
of 130: the main job stalled once and never recovered. It was tempting to blame the machine. The cause was the order of
lock queues; see [hot-documents.md](hot-documents.md). The drills were not changed.

**No needless elections.** Ten minutes of the main job flat out on an 8-core machine (13,455 writes a second, with the
servers and the load generator competing for every core) saw no election and no step-down.
