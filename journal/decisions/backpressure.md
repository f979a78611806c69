# A primary that is behind tells routers how much to send

*2027-01-09 · limits · superseded by [the gate](the-gate.md)*

**Problem.** [With 11,000 requests in a primary, each costs nearly twice as much](../bugs/sharding/bug-backlog_from_many_clients_never_drains.md), and a burst never drains.

**Options.** Only the last was built.

1. *A fixed window for each group, in each router's thread.* Requests that wait for a lock would fill it, and stop those that do not. The right size also depends on the round trip, and on how many threads all the routers have.
2. *The same, with places that lapse after a time.* Thousands of waiters for one lock would still take seconds to pass, and a primary that is slower than the lapse gets its whole queue back.
3. *Leave messages undecoded in the primary.* Votes would wait behind them, and routers would go on sweeping and resending 11,000 requests.
4. *The primary advertises a window*, and only while it is behind.

**How it works.** When 1,024 new requests are waiting for their first turn, the primary begins to tell every link, each 10 ms, how many more it may send. That is the link's share, less what it has waiting, and the router subtracts what is still on its way.
The share moves so as to keep 128 to 512 waiting, and when it has grown to 4,096 the primary lifts the limit. A request counts only until it first runs, so waits for locks, disks and commits use no room.

A command waits once at most, and never while it may hold a lock. Reruns, claims, votes, decisions and the router's own work do not wait, so no deadlock can pass through a window.
One lapses when its primary is replaced, or has not repeated it for a second. Sixteen commands go at each ping whatever it says, so none starves.

**Result.** The old build and the new ran at the same time on the same four cores, under the script's load, on a machine with a load average of 70. There was one run.

| | Before | After |
|---|--:|--:|
| Writes a second, flat out with 1,024 clients | 2,200 | 1,930 |
| Served in the burst, as a share of that | 53% | 77% |
| Served in the 26 s after it, likewise | 57% | 87% |
| Seconds of load still owed then | 15.8 | 1.0 |
| Requests waiting in the primary, at most | 11,457 | 1,738 |
| Requests shed a second, at most | 11,470 | 0 |

No window is in force in the first row, and one build's own runs differed by more than that on this machine.

**Costs.** There is one new message, behind the gate `WINDOWS`, so a cluster has the old behaviour until it is finalised. A transaction's first statement now waits in line with plain commands, where it had a head start, and its snapshot ages meanwhile.
Under a lasting overload, error 462 comes after 10 s, where it came after about four. A transaction that begins in another group is not held back, nor is a router's own transaction for a write, nor a join's searches: a flood of only those still queues in the primary.
