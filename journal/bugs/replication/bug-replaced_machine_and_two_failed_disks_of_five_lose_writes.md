# A replaced machine and two failed disks elected as the group that they once were

*2027-01-09 · replication · fixed*

**Found by** the independent check of members, 2027-01-09.

**How it showed.** A group replaced its third member, grew to five and took 50 writes. Members 1 and 2 then rebooted, on an old disk and an empty one, while the other three were
silent and the replaced machine was switched on. Those three elected, and a read missed all 50 writes. When the sound members returned, the false primary kept the lead, and each of
them told the operator to restart it on an empty directory.

**Cause.** The restart gate asks the peers that the unproven disk names. Routers followed any primary of the right incarnation. And a member that heard of a later membership adopted it with
its gate open and its log as it was.

**Fix.** A router follows no node whose membership is older than one that it has heard of, from a member or the catalog, unless an operator has vouched since (`protocol/src/vintage.rs`).
A member that hears of a membership which its log lacks takes part again only if a member of that one knows its disk. Otherwise it sets its data aside and starts as an empty disk (`replica/src/doubt.rs`).
[The decision](../../decisions/outdated-memberships.md) has the options, the costs and what remains.

**Tests.** `model/src/returning.rs`; `what_an_outdated_membership_writes_never_reaches_the_group` in the replica's, which also switches the rule off and sees writes lost; and
`an_earlier_membership_is_followed_only_once_an_operator_has_vouched_for_it` in the router's.
