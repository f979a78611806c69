# Backlogs that do not drain, and convoys

*2027-01-04 · transactions · current*

**Problem.** At peak on sixty groups, the cluster had not recovered 45 s after a 3 s pause of a zone. We looked for the cause on six
groups over eight virtual machines, at 7,000 writes a second with the busiest item at its full 189 moves a second.

With round trips of 1.0 ms it drained in 6 s. With 2.2 ms, and a silent primary [replaced in half a second](silent-primaries.md), a
zone's pause drained in 5 s too. But when two zones paused for 3 s, so that nobody could be elected, the move p99 went to 4 s and
then **kept rising**, to 12 s, while the median was back at 23 ms within 5 s. So only the busiest item was behind, and it passed
fewer moves with a backlog than it had been passing without. There were 38,000 reruns, and only 6,000 wounds.

**Three causes**, which we separated in the simulator's `--busy-item`, altered to have 2,000 clients and to start 1,000 moves behind.

- A statement that had queued for 2 s failed, however well its queue was moving, and its transaction ran again.
- A transaction that holds one busy document has a head start in the next one's queue. That lets the five queues drift apart by as
  much, and then holders wait behind those that hold nothing after all, and are wounded.
- Queues go by age, so increments, which could all share a document, alternate with the third of moves that need it alone. A
  backlog is the one time when many could be let through together, and it was not used.

| Moves a second, with round trips of 3 ms | Five warehouses alike | One is the source of half |
|---|--:|--:|
| No time limit in a moving queue, and a head start of 2 s | 210 | 155 |
| and a head start of a minute | 222 | 180 |
| and convoys, with the head start of 2 s | 247 | 182 |
| and convoys, with a head start of a minute | 253 | 207 |
| **and convoys, with no head start in a backlog** | 251 | 212 |

A *convoy* is the increments of one half-second, which count as being as old as its start once they are half a second old. Every
group draws the half-seconds alike, so a convoy that has its first document is first in line for its second. Nothing changes
for a younger transaction, and nobody is overtaken by more than half a second. An unbounded head start did as well, but lets a
stream of holders starve the rest: with uneven warehouses its slowest moves took 7.0 s against 5.0.

**On the machines it is not cured.** One run each, in this order, while the hosts grew busier with other work. Two zones pause for
3 s, so every group stops; the time is from then until the move p99 was back under 100 ms.

| Round trip | Build | Before the pause | Drained |
|---|---|---|---|
| 2.2 ms | Before | keeping up | never: the p99 rose to 12 s |
| 2.9 ms | Convoys, and shorter holds | 2 s behind | after 47 s |
| 1.5 ms | The same | keeping up | after 52 s |
| 2.7 ms | The same | 1 s behind | never: 40 s |
| 2.5 ms | Shorter holds alone | 4 s behind | never: 44 s |
| 2.7 and 2.1 ms | Convoys, and fewer sweeps | 3 s and 1 s behind | never: 47 and 58 s |

So the aim of 30 s is missed, and only the simulator shows what convoys gain. Where the item does drain, it begins 6 to 7 s behind,
and gains a sixth of a second in each: it has little to spare at 189 moves a second.

**A fourth cause** showed in one of the runs that never drained: a router's one thread was full. A fifth of it went on the sweep over
thousands of waiting requests. Every round trip of the transaction that holds the item goes through that thread, so the backlog
slows its own cure. We made sweeps rarer under a backlog, and repeated stalls less; the last two runs were no better, so that was not
kept. We would next give these routers a second thread, and then keep waiting requests in order of when they are due.

[Later work](next-in-line.md) kept the rarer sweeps after all, and formed convoys without waiting for a backlog.

Two other runs were spoilt, and are left out. The load generator of the first outlived its cluster and went on with the same
database's name in the second's, so each saw the other's writes and the first reported wrong answers.
