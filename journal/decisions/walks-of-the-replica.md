# Walks through orders of events

*2027-01-09 · operations · current*

**The problem.** Timed faults seldom let a primary keep an acknowledgement while that disk is lost and comes back. On 2027-01-08 an independent check wrote walks for that (69c21fed; its page is in e2507f69).
In each step a few real replicas talk, and time stops for the rest. Of some 65,000, none lost a write, but 76 never recovered, and nobody had read a correction to the checker that ended 651 alarms.
The walks are now in `replica/tests/group/walk`, and the model of three lets any member sync late.

**The port had lost its teeth.** It compiled unchanged, but with `CompareDiskGenerations` off it caught nothing in 200 seeds. Peers now give a member's last disk an election timeout to answer, which outlasts most talks.
So clocks leap while a member waits for that. It is again caught by 11 seeds of 500, and `VoteFloor` by 99 of 100.

**Walks that did not recover.** The list of the 76 was not kept, and seeds mean other walks on today's code. So 2194 was traced on its own commit, and the kinds were found afresh, in some 30,000 walks.
One new check helped most: no sound disk may be taken for lost, whether or not the group then stops.

| Kind | Whose fault | Outcome |
|---|---|---|
| A new fifth is outranked by a forgotten one (2194) | The system's | [Fixed](../bugs/storage/bug-new_fifth_takes_its_disk_for_lost.md) |
| A removed member exits, and the only one that knew loses its disk | The system's | [Fixed](../bugs/replication/bug-removed_member_leaves_too_soon.md) |
| A sound disk is set aside on an old one's word | The system's | [Fixed](../bugs/storage/bug-old_disk_has_a_sound_one_set_aside.md) |
| The only log fit to lead waits for a checkpoint | The system's | [Fixed](../bugs/storage/bug-emptied_store_waits_for_a_needless_copy.md) |
| Four voters, two on lost disks, since all who knew of the next change forgot it. The commonest | The walk's: four bear one loss | The walk vouches, as the runbook says. The group must then recover and lose nothing |
| The right disk is put back after another has claimed its place, and is set aside | The walk's: it had not caught up | It counts as lost until it has |
| An old disk hears of its removal before its return, and exits | The walk's: nobody restarted it | It is restarted |
| A dispute between two vouchings (2014947, on the old code) | Not traced | It did not recur |

Those four voters could in principle go on, since both sound ones hold the entry for the next change. Nobody can show that it was committed, so that would be a new way to adopt a membership. It was not built.

After the fixes, seeds 0 to 39,999 all passed. Seed 41,210 then left four voters of which a sound one and the two lost ones all asked for an operator, and the walk vouched only for the first. It now goes on to the next.
The suite runs 200, in four seconds on four cores; `SEEDS=first..end` runs others.

**The second reading of the correction.** The uncorrected checker is in no commit, so `may_vote_under` was read as it stands. It is right. It leaves a node out of a membership's majority in two cases.

- *The node has a later membership.* `admit` heeds no vote request from another version. If it crashes and forgets, it is counted again.
- *Its place has changed hands since its own membership.* Adopting that one makes it withdraw, or go to the gate as new. It is counted again once it has that membership and its floor.

The second took `adopt_membership` on trust, so each turn now asserts it. With `ShutOutPredecessor` off, that assertion fails in 7 seeds of 100.
Without both exclusions, 62 of 300 seeds raise the alarm; without the second alone, none of 600. The checks for diverging stores, two primaries in a term and a confirmed deposed primary use neither.
