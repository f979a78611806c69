# A group that was left joining was needed, unlisted and could not be removed

*2027-01-05 · sharding · fixed*

**How it showed.** Suspected by reading, and then staged: the router dies once `addShard` has listed a group. Backups, and whatever else asks every group,
needed it from then on. But `listShards` did not show it, and `removeShard` said that there was no such group.

**Cause.** Only a repeat of the same `addShard` finished the joining.

**Fix.** The balancer finishes it after ten rounds, and `removeShard` does so before it drains the group, which may already hold seats and receipts.
`listShards` names such groups under `joining`. The last step now names the founding, so a late router cannot declare a successor joined.

**Test.** `the_balancer_finishes_adding_a_group_that_was_left_joining` and `a_group_that_was_left_joining_is_listed_and_can_be_removed` in
`crates/router/tests/router/foundings.rs`.

**Cost.** An `addShard` that failed may take effect later. One that is only slow has its work done twice. If a joining group's nodes are gone, it must be
[formed again](../../../docs/operate/repair.md) before it can be removed, like any other.

## Independent check

A second `addShard` and two `removeShard`s were begun together at 44 moments, before, as and after the balancer finished the joining. The removal always completed, and the cluster then
did without the group. A late finisher cannot give seats back to it, since `Seating` remembers who has departed.
