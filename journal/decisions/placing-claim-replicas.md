# Placing claim replicas by zone and by load

*2027-01-10 · transactions · current*

**Problem.** At full size the three hubs' deciding threads filled first, and each ruled on 5,800 claims a second like any other group. We had believed that the placement already avoided busy groups.
It does move claim replicas while a cluster serves, but its *load* is only a count of them. Nor did it know of zones: with primaries spread evenly over three, each zone led three or more of a bucket's five in about a fifth of buckets, and those sessions' transactions waited out its elections.

| Option | Verdict |
|---|---|
| Each router plans by what it sees | Routers would disagree, and undo each other's moves. Not built. |
| Move primaries to suit the claim replicas | Sixty groups cannot satisfy 64 buckets, and primaries have their own reasons to move. Not built. |
| Rely on [asking the three quickest](riders.md) | A hub is then seldom asked, but it still rules on every rider, and on every transaction's claim. |
| **The balancer stores the conditions, and every router plans by those** | Chosen. |

The balancer already judges which groups are [busy](sparing-busy-groups.md), and hears where each is led from. It stores a change once that has lasted 30 s, which is a tenth of the time after which ranges move.
A move must improve its bucket: first by ending an excess, then by leaving a zone that has three, then by leaving a busy group, and last by evening out. So the moves come to an end. They are the same moves as when a group is added.

- **Zones come before load,** since one is availability and the other speed.
- **A zone with few primaries takes at most twice the mean for each.** Otherwise the only group of a zone would hold one of every bucket.
- **Fewer than three zones are not stored.** Nothing can be gained during a zone's outage, or while one is preferred, and everything would move back afterwards.
- **A bucket with a silent claim replica moves no other** for these reasons, since that one would be silent too.

With 6, 12 and 60 groups, the catalog's tests end with no bucket crowded and no claim replica on a busy group. A router's test then silences each of three zones in turn, and no transaction waits. **What a hub's thread gains was not measured.**

**What it costs.** A rolling restart deals the primaries out afresh, and claim replicas follow. Each move copies all of a claim replica's rows, and the old copy is never deleted.
