# Replacing a member: a new node in the same place

*2027-01-04 · replication · current*

**The problem.** Machines die for good, and their successors have new addresses. The restart gate's proof is "every
peer has answered", so whatever changes the peers has to keep that true for a member that wakes on an old disk.

**Two designs.** Only the second was built.

- *Raft's own changes of membership:* add a learner under a new ID, then swap by joint consensus. The gate would have to
  decide who "every peer" is from a disk that may predate several changes, and for four members or two sets at once.
- *Three fixed places.* The newcomer takes the old member's ID, and is to its group a member that has lost its disk,
  which the gate already handles: it keeps its predecessor's promises, and has no vote until it has caught up. Majorities
  never change, and raft-rs is told nothing. All that is new is shutting the predecessor out (`replica/src/membership.rs`).

The price is paid when the old node is *well*. A learner would copy the data while three members still voted; here the
group runs on two until the copy ends, though [both hold every write](../bugs/replication/bug-replacing_a_well_member_leaves_one_copy.md). For a dead member, which is the usual case, the two designs are alike in that.

**Choices within it.**

- *The roster goes through the log, and is then gossiped.* Gossip alone would let two primaries of different terms
  replace two different members, and leave one disk of three.
- *The newcomer asks, not a router.* So it is one command on one machine, the catalog is no special case, and no
  address is accepted that nothing is running at. `--replaces` names the old address, so a replaced newcomer that a
  supervisor restarts cannot take the place back.
- *Both ends may dial.* The lower member used to dial the higher, but it may not know the higher's new address.
- *The catalog only follows.* Routers copy rosters into it, so there is no step at which the two must agree.

**The model** (`model/src/replacement.rs`) has a predecessor that never hears the news. With 2 terms, 1 restart and 1
forgotten roster, every property holds in 1,425,334 states. Each of six rules breaks one when switched off. Two are
not obvious:

- *Sync the roster before answering.* Otherwise a member restarts, and elects itself with the predecessor's vote.
- *Ask twice.* One member answers, loses its disk, and rejoins through the predecessor and a peer that has not yet
  heard. The peer then answers too, and there are two majorities. A second round of answers meets the new run.

**The simulator.** Seeds from 700,000,000 add replacements, with the old node alive, returning, or cut off together with
a peer and a router. Other seeds keep the faults that they had. Of the first 8,000, 29 failed:

- One was a bug: a repeated `addShard` was refused once one of the group's members had been replaced.
- The other 28 were stalls, which went when a mistake in the new fault was mended: healing did not free the full disk of
  a node that had since been moved aside.
- We first guessed that those stalls came from a replaced node exiting before anyone else had synced the roster, so that
  a rebooted peer would wait for it. That was not their cause, but it can happen, so the node now waits to be dismissed.

Then 19,600 seeds passed, and 20,000 others once they also spread primaries. Switching `ShutOutPredecessor` off gives a
term two primaries in the first seed.

**On real processes,** under the main job and a pymongo application: 32 replacements in 60 s, in two groups and the
catalog, half of them of killed members on average. There were 33 further kills of newcomers and their peers at random
moments, and the command itself was sometimes killed. No operation failed, the audits were clean, and the longest gap in
writes was 0.6 s.
