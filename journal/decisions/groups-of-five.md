# Groups of five

*2027-01-08 · replication · current*

**The problem.** A group of three over three sites has no spare once a site is lost. The wish was that a site and one more member should stop nothing.
Five cannot quite give that: two sites have two members, and what is left after one of those and another member is two of five. It would take nine. So the aim became
any two members, and a lost site's members being replaceable while both are dead. That second part is what the [gate](restart-gate.md) forbade, since it waited for every peer.

**The gate.** Three answers of four suffice, under three more rules. Each loses a write in `model/src/five.rs` when it is switched off, and in a staged test on the real replicas.

| Rule | Without it |
|---|---|
| The three must have proven their own disks; otherwise all four must answer | Two old disks vouch for each other while the third holder is silent |
| Messages name every voter's disk generation, and a receiver first learns those that it lacks | The peer that was not asked still counts the old disk's acknowledgement, and a later one makes a majority of it |
| Unproven answers are asked for again whenever a peer has restarted | Two disks are lost in turn while a third member waits, and each answers while it lacks the write |

We had not foreseen the third. The first model let only two members lose disks, and passed; it came from reasoning about seed 1862, below.

**Changing size.** Only the last of these was built.

- *Joint consensus.* The gate would need two sets of peers at once.
- *Adding a voter on an empty disk*, as a replacement does. For the whole copy, four voters would need all three old ones.
- *Copy without a vote, then one voter at a time*, once all five are well. A group has four voters for about a heartbeat. The membership says which way it is going, so no router or command has to survive.

Only places 4 and 5 come and go, so members stay numbered from 1, and routers needed almost nothing. The price is that a dead founder must be replaced before a shrink.
The stored membership could not gain a field, so the count of voters is kept under member 0.

An [independent check](../reviews/check-of-groups-of-five.md) found that two old disks could undo a growth, and added two rules.
[Another](../reviews/check-of-the-model-of-five.md) found that three could, in turn, and extended the model beyond what is counted below.

**Cost.** A group of three sends one more byte in each message between members, and is otherwise as it was. Among five, every backup gets each entry at once, where three batch for the second.
A router cannot confirm a lead with one backup, so a transaction's first write to such a group goes with a freshness probe. Neither has been timed or tuned.

**The model** holds, with two members that may stand, in these cases. It leaves out members without a vote, the lowering of floors, vouching and replacements, which only seeds cover.

| Case | States |
|---|---|
| Two lost disks; with the primary's among them | 6.4 and 7.3 million |
| Three, at most two at a time, with one that stands | 5.1 million |
| Growing, with a backup's or the primary's disk lost | 11 and 18 million |
| Shrinking, likewise | 20 and 24 million |

**Seeds of the replicas alone** found no lost write, and three stalls.

- 1862: a learner took its floor from an uncommitted tail, whose only disk was then lost too, and it passed that floor to all. Among three that is outside the fault model. Among five a learner's floor can now fall,
  and learners are counted as lost disks instead.
- 1876: a member that was removed before it had a vote, and missed the news, never spoke again, so nobody told it. It now probes while it has no primary.
- 509 was the test's own disk, which kept the first of two memberships in a batch.

In the simulator, 105 of the first 1,500 seeds failed on two replies. `addShard` was refused when its router knew of a fourth member and a node did not yet, which is fixed.
The rest were `shrinkGroup` naming a group that the router did not know, which is a right answer that the simulator had not been told of.
After the last fix, 800 seeds of the replicas and 700 of the simulator passed.

The black-box check holds with `--five`, under ten faults, the single ones with a member down already.

**On real processes,** `make drill NAME=site-loss` grows three groups under the main job at 300 writes a second, with 30 ms between sites. It loses the small site and each primary; then a large site, and after one
replacement each primary again; and shrinks. No operation failed, the audit was clean, and the longest gap in writes was 0.3 s, on a shared machine. Its nodes are killed, so their sockets close; a silent site takes an election timeout.
