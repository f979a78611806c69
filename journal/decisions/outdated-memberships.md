# Nodes that elect under an outdated membership

*2027-01-09 · replication · current*

**The problem.** Old disks and replaced machines can [let each other through the restart gate](../bugs/replication/bug-replaced_machine_and_two_failed_disks_of_five_lose_writes.md). While every sound
member is silent, they hold the same bytes as a group that has lost power, which must come back by itself. So nothing among them can prevent it. Their log then *forks* from the group's,
under terms that the group may have used too, and Raft takes two entries with the same term and index for one.

**Options.**

| Option | Why not |
|---|---|
| The gate also asks a router | No group could start without the catalog, and the catalog has nobody to ask. |
| The gate compares answers with `--members` | That list may be behind, ahead, or spelt differently. It would stop sound groups, and miss these. |
| A member that missed a change goes back to the gate | Among five, a mere laggard would then need three others where a majority needs two. And a fork would pass the gate with its log. |
| Such a member may not lead | It still votes with promises forgotten, and keeps forked entries whose terms match. |
| Each start without a mark begins an era | The terms would differ, but the fork's would be the higher. |
| **Routers refuse the fork, and members that meet the group ask whether it knows their disks** | Chosen. |

A true passage of the gate leaves its disk generation, with a random draw, in every majority. A false one leaves it in none. That tells a laggard from a fork in one round trip,
and with no new message: the question is a probe that claims no generation, which a build of format 30 answers too.

An operator who vouches for an old disk may give up a membership, so routers do follow an earlier one in a later era. The catalog keeps the era in `roster_term`, behind the gate `MEMBERSHIP_TERMS`.

**The model** (`model/src/returning.rs`) has four stories: a replacement and then growth; a name that is taken and then a replacement; an address that is used again; and a laggard among five.
Every property holds in their 31,842 states. Each of five rules breaks one when it is left out. Without the routers' rule, or without the members' doubt, it is the old design, and a read misses the write.

**Wrong guesses.**

- The first version began to doubt just after it had adopted the membership. A false primary had by then queued its entries for the new members, under its false generation, which they then knew.
  The model has no outbox, and missed that; the replica's second seed found it.
- We meant to wipe a disk that is only old, and set aside only a possible fork. The replica's tests hold that no store is wiped unless room is lacking, and a fork that has rebooted looks merely old. So all are set aside.

**Costs.**

- A disk from before a change of members is copied whole, where the log might have done. It raises `WaybillWritesGivenUp`, and its old store takes room until an operator removes it.
- Such a disk now counts as lost, as an empty one does. So two at once, while only four members vote, need an operator. Seed 215 of `nor_when_faults_follow_each_change_at_once` meets that:
  the only member that knew of the fifth's vote is one of the two.
- A member that missed a change waits one round trip. So does a router's new link to a group that has ever changed its members.

**What remains.** Both need every sound member to be silent.

- *The catalog's own group has no witness but running routers.* One that starts meanwhile follows a fork of the catalog until a sound member is heard. What it wrote there is set aside.
  Two more witnesses were weighed, and neither was built:
  - *A router's list of five addresses, against a membership of three.* `waybill cluster grow` lists five before the catalog has grown, and the manual lets operators update the list when they like. So it would stop sound routers, and miss others.
  - *Data nodes that keep the catalog's latest membership.* It is not enough for them to refuse requests: [the script](../../tests/bugs/replication/new_router_follows_the_catalogs_replaced_machine.py)'s read is as wrong with every data node paused, since the fork knows no such collection.
    A new router would have to hear from some data node before it served anything. That takes a gated message each way, a stored copy, and a rule for a catalog that is vouched for or formed again. It would leave only a fork that knows no group which answers, so it is the fix to try. [It has since been built](witnesses-of-the-catalog.md).
- *Old machines whose names were taken, with an old disk of the latest membership.* No membership has changed, so routers cannot tell. To the group it is a reboot beside one lost disk, and so it is
  [the case of two lost disks](unavoidable.md#two-of-a-groups-three-disks-are-lost-while-the-third-lags).
