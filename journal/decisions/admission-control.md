# Admission control in primaries and routers

*2027-01-08 · speed · superseded in its routers by [the gate](the-gate.md)*

**Problem.** A primary had eleven throttles, each added for one incident, and nothing said who gives way to whom. A router had none: in the trial at full size the routers filled first,
and reruns fed the backlog. [Transactions already go first](overload.md) when the queue forms at a primary.

## One type in a primary

Shedding, the backlog's order, headroom, the deferences and the time slices are now one `Admission`, whose file has the table of who gives way when. No limit changed, and no throttle was
deleted, since we did not measure whether any can be spared. Five stay where their state is, since each guards something else: a link's window, the memory of open transactions, the disk's reserve,
expiry's lanes and the pace of moves. So does the count of work.

## A router starts only so many commands in a turn

An overloaded thread took a command from every client in each turn, and a move holds its locks through a dozen turns. Now statements of open transactions and commits always run, and the rest queue
past a limit, tenant by tenant. A cap on what is in flight was rejected as before, since one dead group would use it up.

One router thread before five groups, flat out through the Go driver. The machine was shared, with a load average near 50.

| Starts a turn | 2,000 clients, twice: writes/s | Move p99, s | Reruns | 8,000 clients, once: writes/s | Move p99, s | Reruns |
|---|--:|--:|--:|--:|--:|--:|
| No limit | 4,949; 5,069 | 2.6; 3.1 | 221; 265 | 4,135 | 12.5 | 2,497 |
| **384** | | | | 4,570 | 4.0 | 415 |
| 128 | 4,409; 4,151 | 1.0; 0.9 | 42; 42 | 4,256 | 1.8 | 67 |
| 32 | 3,366; 3,630 | 0.5; 0.4 | 0; 2 | | | |

**We had guessed 32, and that cost 30% of the throughput.** Long turns make large batches all the way down, and those are what drains a burst. So the limit is the largest that was tried.
Plain operations pay for it: with 8,000 clients their median went from 0.55 s to 0.77 s.

## An overloaded primary threw its drafts away

One group did 5,600 writes a second with 256 clients, and about 4,100 with 10,000. Parked requests kept only 32 MiB of drafts, so the share of statements that used one fell from 97% to 42%, and the deciding thread
did the work again. The room is now 128 MiB, which we estimate holds one for each of 10,000 connections.

Offered 9,000 a second and then twice that, on data four times the cache and 32 cores with nothing else on them, the old room gave 6,379, 4,713 and 4,882 writes a second. With 256 MiB, and
[routers' threads following the load](threads-follow-the-load.md), it gave 6,900, 5,120 and 6,234. Neither drained: we had taken the rate from a faster machine and build, and it was beyond this one's capacity.
Drafting a request only as it nears the head of the backlog would need no room, and has not been built.

## A burst beyond the cache: not met

With all of this, one group on a shared machine with a load average of 83 was offered 70% of what 48 clients had got from it, and twice that for 10 s. No operation failed and the audit was clean,
but the backlog had not drained 10 s later, and some moves took 20 s. The primary got only 73% of a core, so its workers were never called in. [On a quiet machine](../measurements/ten-minutes-and-bursts-on-one-group.md#twice-the-rate-for-10-s) it failed too, from 8,000 writes a second: a backlog still halves the capacity.
