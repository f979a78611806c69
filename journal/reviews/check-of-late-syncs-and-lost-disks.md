# Check of late syncs and lost disks

*2027-01-08 · replication · record*

An independent check looked for more ways to lose a write like [the last four](check-of-the-model-of-five.md). **It found none, and changed nothing in the replica.** It did see groups stop in changes of size.

**The model of three** now lets any member sync late. It holds in 3.8 million states: two terms, one restart and one lost disk. Without the disk generations in acknowledgements it loses a write in 15 steps.
It also fails if a backup acknowledges, or a primary counts itself, before its sync. We expected it to need the sync before an answer at the gate too, but its terms and generations are never unsynced.
The larger cases still sync at once, and the unfinished searches of five were not run again.

**Walks on the real replicas** (`replica/tests/group/walk`) let a few machines talk while time stops for the rest. They mix old disks, stalled syncs, vouching for sound disks, replacements, twins and changes of size.
A walk fails as soon as a majority *could* elect a log that lacks a write, a term has two primaries, or a deposed primary is confirmed.

| Walk, with `CompareDiskGenerations` off | Caught |
|---|---|
| Events and machines drawn evenly | Not in 25 s |
| With members that lag | One seed in some 1,500 |
| Restarted from rare situations; not kept | Not in 50 s |
| Writes to bare majorities, the longest log lost first, the primary shunned, and learners' floors counted | About one seed in 60 |

**They are no proof.** About 1,300 walks each did not clearly catch `HearTheFifth` or `AskAgainAfterRestart` switched off.

With every rule on, some 65,000 walks raised 651 alarms. The checker was wrong: it gave a replaced node a vote. Once that was corrected, none of the 651 raised it again. Nobody else has checked the correction.

**75 walks did not recover**, all among those that change size, and one more of the 651. Six were read.

- In five, such as seed 2107, the group was left with four voters, two of them on lost disks, and said that it waited for an operator. A walk loses two disks once any member has adopted the fifth's vote, which that member may then forget.
  The manual says that such a group bears one loss. The walk was left as strict as it was, so these seeds fail; the suite runs the first 40.
- In seed 2194, member 5 took its own disk for lost, beside two that were. **The cause is not known.** It may have been outranked late, by a stopped twin or an earlier fifth member.

One of the rest, 2014947, ended in a dispute between two vouchings.

**Only read:** each place that counts an acknowledgement, a vote or a confirmation, and the lowering of floors.

## Three workloads of the promises drill

These were read, and not run. Each can fail: its checker's tests have a wrong history for each violation, and too few successes make a run inconclusive. These gaps are left, and `PROMISES.md` names none of the three.

| Workload | Checks | Misses |
|---|---|---|
| `archive` | A restore's documents equal a snapshot's, byte for byte | Indexes, options and outcomes. Two empty collections count as a comparison |
| `folds` | A family is whole and fresh, and no step is lost | The padding is never compared, though a fold rewrites it. Nothing shows that a backup served a report |
| `creates` | Indexes follow a commit, and never an abort | An index left by a transaction of unknown outcome that did not commit; options of `create` |
