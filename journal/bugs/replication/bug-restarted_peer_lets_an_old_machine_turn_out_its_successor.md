# A restarted peer let an old machine turn out its successor

*2027-01-09 · replication · fixed*

**Found by** an independent check of the fixes to members, 2027-01-09.

**How it showed.** While the primary was silent, an old machine and the third member restarted together. The old machine took its place back from the running one that had its name, and the group took no writes.
[The script](../../../tests/bugs/replication/restarted_peer_lets_an_old_machine_turn_out_its_successor.py) shows it.

**Cause.** A peer that had not heard from the rival since it started, or since a link closed, said that the rival had stopped without asking it.

**Fix.** It always asks, and says so only after an election timeout of unanswered questions. After a break in the asking, it counts afresh.

**Cost.** A member that comes back on an empty or an old disk waits about a second longer at the restart gate.

**Test.** `so_it_does_when_it_starts_beside_a_member_that_has_not_heard_from_the_successor`, in the replica's tests.
