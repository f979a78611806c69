# An upgrade turns aborted into unknown

*2027-01-09 · lost-groups · open*

**Found** by the independent check of the fixes to statuses, 2027-01-09. In a cluster that lost a group under 0.3.0, statuses given as `aborted` since then become `OutcomeUnknown` on upgrading.

**Cause.** Since 795815d4 only a proof bit outlasts a loss. 0.3.0 stored none, and an upgraded cluster always lacks a witness.

**No fix has been tried.** Trusting old fences would bring back a false `aborted`, since a committed ID can have one.
