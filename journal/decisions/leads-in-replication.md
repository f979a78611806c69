# Verdicts on the leads in replication

*2027-01-09 · operations · current*

The leads are from the checks of the core at 0.3.0, of replaced machines, of long turns, and of tools and upgrades. The verdicts are of 2027-01-09, and model-labelled.

| Lead | Verdict |
|---|---|
| A replaced node's messages count as the primary's | [Already fixed](../bugs/replication/bug-strangers-speak-for-a-member.md) |
| An empty node uses only the first three of `--members` | Likewise |
| A foreign node's `RequireFormat` is obeyed | Likewise, with no test |
| A primary that stalls in step with its heartbeat keeps the lead | [Already fixed](../bugs/replication/bug-primary-stalls-in-step-with-its-heartbeat.md) |
| A resync on a slow link drowns in its resends | [Shown and fixed](../bugs/replication/bug-resync_drowns_in_its_resends.md) |
| `stepDownPrimary` finds no primary just after a start | [Shown and fixed](../bugs/transactions/bug-new_router_finds_no_primary_to_step_down.md) |
| Members removed before they were admitted join again | [Shown and fixed](../bugs/replication/bug-called_off_growth_goes_on_when_its_members_are_restarted.md) |
| A dead or slow newcomer stops a slow primary's handover | [Shown and fixed](../bugs/operations/bug-newcomer_keeps_a_slow_primary_in_the_lead.md) |
| A fifth that is still applying does not exit on a shrink | Dismissed: it was never a member, cannot join without a fourth, and says so |
| A passing "other node is running as member 5" | Dismissed: peers give a place's last disk an election timeout to answer, by design |
| Two of the catalog's members on one fast machine expire early | **Stands, by the manual's own rule; not staged.** It takes a router and most of the catalog on one machine, whose loss the cluster would not bear either |
| A fork changes its own members until its version is the group's | **Stands, by reading; not staged.** Only versions are compared. It takes an operator who replaces or adds a member while every sound one is silent |
| Forked members of 0.3.0 confirm or deny a doubter | Dismissed: that build does not doubt, so the protection is whole only once it has gone |
| An old disk that is full or damaged cannot be set aside | Dismissed, by reading: it tries at each tick, and promises nothing meanwhile |
| A crash between the wipe and the next sync | Dismissed, by reading: the later membership is not synced, so it doubts again |
| Doubt while shrinking | [The walks](walks-of-the-replica.md) cover it, and found two bugs in doubt |
| A primary's thread waits for a slow disk while its workers compute | Dismissed, by reading: a turn is borne for five seconds at most |
| Repeated harm by expiry | Dismissed, by reading: expiry rests after `RequestStoppedPrimary` |
| Doubt in lost groups; long turns under partitions and relays | Not examined. These name gaps in testing, and no suspected fault |
