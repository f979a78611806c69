# Failover, and what replication costs

*2027-01-04 · replication · current*

**The aim** was a median of 1.5 s and a worst case of 3 s from a fault to the next commit, with no needless elections.

A silent primary that routers are waiting for has [since been replaced sooner](silent-primaries.md).

raft-rs is never ticked. Our own deadlines start campaigns, so its random timeouts decide nothing and a seed replays.

- Heartbeats go every 150 ms, and a backup stands after 1.0 to 1.4 s of silence.
- A campaign begins with a pre-vote that a member still hearing its primary ignores. So standing on a hint is safe: a
  backup stands within 50 ms when its primary's connection closes, and wins only if the other saw the same.
- Two backups that stand together settle it in the pre-vote, by log and then by number. A split would cost a second timeout.
- A primary counts unanswered heartbeats rather than time, and a backup that was itself stalled waits two more
  heartbeats. A freeze of the whole machine then causes no election.
- Heartbeats and leadership checks are answered without waiting for the disk. An election's time runs from when its votes
  leave the disk, so members whose syncs take 1.5 s still elect.

The longest pause in a client's writes, on real processes at 1,167 writes a second, 20 trials each, on a 32-core machine
with a load average near 50:

| The primary gets | Median | Worst |
|---|---|---|
| SIGKILL | 31 ms | 71 ms |
| SIGTERM | 12 ms | 30 ms |
| SIGSTOP | 1,188 ms | 1,413 ms |

The 60 faults took exactly 60 terms. Two minutes flat out, at a load average near 100, had no election. Nor had 183 idle
nodes in half a minute; together they used 0.18 of a core, and at most 36 MB of memory each.

## Fewer messages and syncs

At the customer's rate nearly every write has its own entry, and pays for four messages and three syncs. Two things cut
that. A primary keeps one entry in flight, for up to 4 ms. And since a commit needs one backup, the other gets its entries
every 10 ms; they swap if it ever answers first.

One group at 1,167 writes a second, with the four settings run side by side for 15 s, twice, on an overloaded machine:

| Entries in flight | Second backup | The three nodes' CPU per write | Median write |
|---|---|---|---|
| any number | at once | 418, 454 µs | 1.8, 1.7 ms |
| one | at once | 400, 433 µs | 1.9, 2.0 ms |
| **one** | **every 10 ms** | **327, 348 µs** | 2.2, 2.2 ms |
| one | every 25 ms | 326, 346 µs | 2.3, 1.8 ms |

Batching for the second backup saves a fifth, and 25 ms saves no more than 10. It costs latency: a commit no longer takes
the faster of two backups, and one that meets a slow sync may wait 10 ms for the third member. The tails were too noisy
to compare, and runs at 10,000 writes a second were starved of CPU. Both need repeating on a quiet machine.
