# The restart gate

*2027-01-04 · replication · current*

**The problem.** Raft trusts its disk. One backup lags, the other two acknowledge a write, one of those comes back on an
old disk while the other is down, and the two that are up elect each other without the write. A test stages exactly
this, and loses the writes when either the gate or the floor is switched off.

**The design** is in `crates/replica/src/gate.rs`: a start is proven by its mark, by all its peers, or by an operator.
These choices were made while building it.

- *The same member, not a new one.* Rejoining under a new ID by a change of membership needs a working primary, which a
  group lacks after a power loss. A floor needs only answers. A member known to have lost its disk does not vote at all
  until it reaches its floor; one that merely has no mark votes for any candidate that reaches it.
- *The mark is stored through a mapping* of a file on tmpfs. One `pwrite` needed no unsafe code, but left no way to tell
  [a mark that had been put back](../bugs/storage/bug-old_disk_restored_with_its_mark.md).
- *Forming a group* only makes an empty disk count as unmarked instead of lost. The founders still ask each other, so
  the flag does no harm if it is left on and one disk is emptied.
- *Incarnations are learnt by a nonce.* They are random and have no order, so believing the latest one seen would let a
  delayed message bring an old run back.
- *Two disks known to be lost* stop the group, and its status says so.

**Bugs found by the seeded three-member test.** None lost a write; each left a group waiting for ever after only one
lost disk.

1. After a power loss a member took its floor from a peer's uncommitted tail, the peer then lost its disk, and the
   others inherited a floor that no log could reach. All twelve batches of 500 seeds hit it. A floor taken only for lack
   of a mark is now lowered when the peers' answers fall, and is not passed on. The price: an unmarked disk that really
   is old, plus a second lost disk before it catches up, goes unnoticed. That is two lost disks.
2. The member with the longest log had a damaged store, so it could not lead, and the others had restarted and did not
   know that enough was committed to make it a checkpoint (3 seeds in 9,000 or so). A request for a checkpoint now
   says what is committed.
3. A learner reached its floor and lost power before the next sync recorded that. It came back as a learner, under a
   new and higher floor, beside a real learner (1 seed in 46,000 or so). A start now drops a floor that it has reached.

**A bug found by reading.** raft-rs answers an append of old entries with its own commit index. A member can learn that
index from a checkpoint without learning the later term, and so acknowledge to a deposed primary an entry that differs
from its own. Acknowledgements now carry the entry's term, and the primary checks it. No seed has produced this.

**On real processes**, under the main job: a primary and a backup each came back on an empty directory, an old copy with
and without its mark, a damaged log, table file and manifest, and with the log or the store missing. Then all three
lost their marks, and then came the case at the top. All 9,024 probe writes survived, and the audit was clean.

**A stall that needed a restart.** A running member found an uncommitted entry of its own log damaged, while both others
had just rebooted and taken their floors from it. No checkpoint holds such an entry, so nobody could lead. The member
now answers probes as one that has lost its log, which lowers those floors.
