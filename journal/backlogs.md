# Backlogs that did not drain, and convoys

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

**On the machines**, one run each, with the time from the fault's end until the move p99 was back under 100 ms:

| Round trip | Build | Two zones pause for 3 s, and every group stops |
|---|---|---|
| 2.2 ms | Before | never: the p99 rose to 12 s |
| 1.5 ms | With convoys, and shorter holds | 52 s |
| 2.9 ms | The same | 47 s |

**So a backlog now drains, but after a 3 s stop of everything it misses the aim of 30 s.** Clients that had waited behind it took
two seconds more to start, so the item began 6 to 7 s behind, and it gains about a sixth of a second in each. It has little to spare
at 189 moves a second, and only a shorter hold can change that.

Two other runs were spoilt, and are left out. The load generator of the first outlived its cluster and went on with the same
database's name in the second's, so each saw the other's writes and the first reported wrong answers.
