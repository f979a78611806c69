# `--new-group` was believed of an emptied member

*2027-01-05 · replication · fixed*

**How it showed.** By reading. With the flag, an empty disk was not counted as lost. Two such members beside a laggard went on without
acknowledged writes, where the group would otherwise have stopped and said so.

**The cause.** Nothing tested the operator's word that the group was new.

**The fix.** A member that is started with the flag and no log stops with a clear message if its store holds writes, or if a peer remembers that
another disk has held its place. If an earlier run had only asked for that place, and the group has entries, the disk counts as lost. It cannot pass the gate without
hearing from both peers, so one that remembers is enough. The launcher's part is in [another page](../sharding/bug-add_group_cannot_be_repeated_after_a_crash.md).

**Tests.** `test_a_member_of_a_group_that_exists_is_refused_as_a_new_one`.

**The cost.** A node whose unit has the flag no longer mends an emptied disk until the flag is taken out.

**An independent check** broke it. A member that was refused had already written a log, so when it was started again without the flag, as the
message says, it passed for one that had only rebooted. Two such members and a laggard lost acknowledged writes. A log that has no founding now
counts as an empty disk unless the flag is given, so a member that is stopped before it has first passed the gate needs the flag again, or counts as lost.
The test is `members_that_were_refused_as_new_still_count_as_emptied`, in `replica/tests/group/forming.rs`.
