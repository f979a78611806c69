# Replacing a well member could leave a write on one disk

*2027-01-05 · replication · fixed*

**How it showed.** It was a suspicion, and has no script. A test staged it: the third member's sync is slow, so the primary and the old node alone acknowledge some
writes, and then the roster. The old node is shut out, and told that its directory may be deleted. The primary's disk is lost, and those writes with it.

**The cause.** The primary asked only that the third member had been keeping pace lately. The roster's entry, and those after it, could be committed by the very node that it shuts out.

**The fix.** From a roster's entry on, no primary counts the syncs of the node that it replaces (`discounted_from` in `replica/src/membership.rs`). So the roster takes effect only when both
others hold it, and all before it; and until the newcomer has caught up, every commit needs them both. The log remembers its last roster entry, across restarts, so a later primary keeps the rule,
even the old node itself. Every acknowledged write is thus on two of the group's disks throughout, as at any other time.

**Test.** Both in `group/replacing.rs`. Without the fix, the first loses writes.

**The cost.** Commits wait for the slower of the other two members from when the roster is logged, and not from when it is applied, some milliseconds later. The group
still has no spare until the copy ends: it stops if another member does, and if that one's disk is gone, an operator must vouch. The survivor then has every write.

## Independent check

Read against raft-rs for an old node that leads, a rollback of the entry, and restarts. `so_it_is_whatever_happens_meanwhile_and_the_group_does_not_stay_stuck` was added: it passed 1,000 seeds, and fails without the fix.
A primary and a backup were replaced on a real cluster under load, with a clean audit. No group stops that did not before. One thing is slower than it need be: should the third member lose its disk just after the entry is logged,
its resync is throttled although the group is waiting for it.
