# Leaving a machine that is only a little slow

*2027-01-10 · replication · current*

**Problem.** [At full size](../measurements/first-two-runs-at-full-size.md), a fifth of the machines lost over 40% of their time to their hosts, and had round trips of 9 to 24 ms where the best had 3. One hub on such a machine held the whole cluster under a third of the peak.
[The rule for slow members](grey-failures.md#slow-members) counts only echoes of over 50 ms, and excuses a busy primary altogether, so that hub stayed. So did a primary with 20 ms added to its packets.

**Chosen** (`replica/src/delays.rs`). A path's *delay* is its usual echo over the last 15 heartbeats, less the least that it has ever shown. A primary whose paths all have some asks its secondaries for their delay to each other.
It leaves, after letting open transactions finish, once its own has been twice a secondary's and 5 ms more for eight heartbeats. A secondary that is slower by half of that margin is not offered the lead, and is not the one that commits wait for.

- *Distance does not count,* so a preferred zone that is far from the others keeps its primaries. Every member therefore times each new run of a peer for two seconds. The price is that a delay which was there when the node started is not noticed.
- *A busy primary is excused only its own turns:* three times its timers' usual lateness.
- *A member that leaves declines the lead* for 10 s, and four times as long whenever it is slow within a minute of being elected, up to 640 s.
- *Members on one machine are not compared.* The two new messages wait for `finalize`.

Claims needed no change, since a write [asks the three quickest](riders.md) and a transaction needs any three. A router already passes over a secondary that is 5 ms late with a confirmation.

| Option | Verdict |
|---|---|
| Lower the 50 ms | Not built. On that network a sound machine's echoes are over 10 ms one time in ten, and the rule acts at one in nine |
| Read stolen time from the kernel | Not built. It misses a slow link and a limit on CPU, and not every host reports it |
| Routers compare the groups | Not built. They cannot tell a full hub from a slow one, and would have to agree |
| **Compare two members' paths to the third** | Chosen. The third's share cancels |

## The margin

We replayed 236 s of the sixty machines' recorded round trips through a model of this rule, with medians, a rest that doubled, and each group returning to its first machine when it could. The model does not know that a primary's packets slow its machine.
The last column gave all three members the same machine's times, so each of its handovers is needless.

| A primary leaves when its delay exceeds | Primaries' time on machines that lost over 40% | Their own delay, ms: mean; p99 | Handovers for a group in a minute: away; back | Needless |
|---|--:|--:|--:|--:|
| Never | 20.9% | 4.2; 38 | 0; 0 | 0 |
| A secondary's, and 5 ms | 6.7% | 2.4; 18 | 0.83; 0.30 | 0.58 |
| 1.5 times, and 3 ms | 5.5% | 2.3; 17 | 0.68; 0.30 | 0.18 |
| 1.5 times, and 5 ms | 6.6% | 2.5; 18 | 0.43; 0.24 | 0.08 |
| The same, over 7 heartbeats in place of 15 | 5.3% | 2.4; 17 | 0.47; 0.22 | 0.15 |
| Twice, and 3 ms | 5.8% | 2.4; 17 | 0.40; 0.20 | 0.03 |
| **Twice, and 5 ms** | 7.7% | 2.6; 19 | 0.30; 0.17 | 0.01 |
| Twice, and 8 ms | 11.5% | 3.0; 23 | 0.18; 0.10 | 0.01 |

So on hosts that crowded, sixty groups would see a handover every two seconds. [They did](../measurements/where-the-time-goes.md#the-other-answers).

## What it gains

These are a move's p99 in ms: as usual, in the ten seconds after the fault, and after those. Each is one run on six groups, with even items. The target is 1.5 times the usual.
The simulator's are from `sim/src/slow_machine.rs`, and the processes' from `benchmarks/slow_machine.py`, at 600 writes a second on eight cores.

| The machine | Where | Before | After |
|---|---|--:|--:|
| Has 20 ms added to its round trips | The simulator | 18; 175; 180 | 19; 161; **19** |
| | Processes | 5.0; 228; 162 | 13; 188; **15** |
| Runs for 2 ms in every 20 | The simulator | 18; 101; 99 | 19; 99; **22** |
| | Processes | 9.3; 59; 72 | 97; 737; 149 |

The primary left after three or four seconds each time. In the simulator, the earlier runs had more clients and longer samples. With processes they were of a release build, and the later ones of a development build; the first of those lacked the varying check-in.
**The last cell is 1.53 times the usual, and shows only that the primary left:** builds were sharing those cores by then. Under the same load, the delay gave 196, 307 and 145.
A machine that runs for 10 ms in every 100 was already left, and gave 18, 192 and 19 both ways.

## A busy primary does not wait

At first it left as it does on SIGTERM, after drains of 0.25, 0.5, 1 and 2 s in which it took no new transaction. [At full size](../measurements/where-the-time-goes.md) some transaction usually outlasted them all, and 38 of 39 such handovers at the peak took over 4 s.
Killing a hub's primary there cost 0.48 s. So it now goes at the end of the first drain that has turned away 400 requests, and whatever is still open is aborted and rerun (`node/src/departure.rs`). A quiet group still waits, and so does any other kind of leaving.

| Option | The longest wait to begin a transaction | Verdict |
|---|--:|---|
| All four drains | 2.3 s | It aborts the same transaction in the end |
| **Go after a drain that holds up many** | 0.33 s | Chosen |
| Call it off, as a handover for balance is | not built | A busy hub would never leave, which is the problem above |

Those are from the simulator, with 200 clients and one transaction that stays open. **This has not been run at full size,** and it does nothing about a full hub's flapping.

## What failed

- **A primary that runs in bursts falls into step with its own heartbeat.** Its timer is then never late, and each echo returns within the burst, so the first version left such a primary in place. The check-in between heartbeats now comes at varying times, and its lateness is part of the delay.
- **We first blamed the median** for that, since stalls that catch every second heartbeat can hide from it. It was not the cause, but the mean of the middle half stays.
- **The rest first grew only if the member *left* soon after its election.** One that had nobody to leave for then began again at 10 s. Delay that always follows the lead now moves it at most twelve times in the first ten minutes, and three in the next.

**Not noticed:** a slow processor that is always running, which looks like work; and two slow machines of a group's three, if they are equally slow. **A router** on a slow machine still slows its own clients, and whoever waits for their locks.

## When a primary hands over

- after 2 s spent in syncs of over 50 ms, unless a secondary is slow too;
- if its answers to every secondary often take over 50 ms while theirs to each other do not, as with a lossy link or a starved processor.
  Being busy with its own work does not count, nor does a crowded machine while the secondaries' are about as crowded;
- after about four seconds in which its answers have become slower than those of a secondary on another machine: twice as late, and 5 ms more, as on a crowded host. Open transactions finish first.
  A delay that has been there since the node started is taken for distance, and a slow processor that is always running for a busy one;
- after one write to its store has taken five seconds, if some secondary's store is less than three seconds behind.
