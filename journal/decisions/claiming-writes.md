# In a cluster of one group, a write carries its claim

*2027-01-10 · speed · current*

**Problem.** [Every retryable write claims its number](every-write-claims.md), which takes a round of replication before the write's own. With several groups that cannot be avoided: three claim replicas must have the number before the write can be seen.
But a cluster's only group holds all five, in the log that the write goes to.

**Chosen.** The router sends `WriteScope::Claiming`. The primary rules on the claim, and runs the write only if all five are open there and grant it. Otherwise it runs nothing, and the router claims as before.
So every refusal, and every case of a full disk, still takes the one old path. Whatever is not a plain write to that group claims first.

The model `claiming_writes` adds a group while copies of the write are in flight or waiting for a lock. Three open claim replicas would be enough to give the number one use, but the other two would never hear of it, so it takes all five.

**The five rows became one.** The group had stored each claim five times. A *joint row* now stands for any of the five that has a lower number. A session's first claim still stores all five, so moves and losses list the same keys as before.

The Go job ran flat out with 256 clients and two routers for 6 s, on 32 AMD EPYC cores, with the `quick` build. This is one run of each, by temporary switches.

| | Writes a second | Move p50, ms | The deciding thread |
|---|--:|--:|--:|
| MongoDB 8.3, a replica set | 8,027 | 45 | |
| Before | 8,822 | 35 | 83% |
| The write carries its claim | 10,857 | 34 | 88% |
| The joint row alone | 11,542 | 26 | 84% |
| Both, with [the changes to pacing](riders.md) | 11,492 | 31 | 87% |

A later build then ran three times in turn, on another such machine, and gained less.

| | MongoDB | Before | After |
|---|--:|--:|--:|
| Writes a second | 6,616, 5,780, 6,637 | 8,809, 8,470, 7,994 | 9,551, 9,445, 9,397 |
| Over MongoDB's | | 1.3, 1.5, 1.2 | 1.4, 1.6, 1.4 |
| Writes per CPU-second | 332, 312, 327 | 1,619, 1,576, 1,491 | 1,626, 1,645, 1,671 |
| Move p50, ms | 60, 67, 58 | 34, 36, 38 | 38, 38, 39 |

A packaged build had made 2.1 times MongoDB's writes before this, so these ratios are low for both.

**The target of four times MongoDB is missed.** We had guessed that the second round was the limit. It is the deciding thread, which is nearly full in every row, at 75 to 95 µs for a write and its read.
Either change alone gave about as much as both, in those single runs, and we do not know why. The carried claim should also halve a write's latency while that thread is not full, which was not timed.
