# An upgrade turns aborted into unknown

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the fixes to statuses, 2027-01-09. In a cluster that lost a group under 0.3.0, statuses given as `aborted` since then became `OutcomeUnknown` on upgrading.

**Cause.** Since 795815d4 an ID must be proven aborted, or reported as begun since the loss. 0.3.0 stored neither, and an upgraded cluster always lacks a witness.

**Fix.** Its claim replicas still have the evidence. An ID that has been settled stays `aborted` if one of them shows it claimed in a run above the session's watermark.
Trusting the old fence alone would bring back a false `aborted`, since a committed ID can have one.

**What stays unknown.** An `aborted` of 0.3.0 that nothing proves: in a blind bucket, from before the loss, or of an ID that no such run covers. 0.3.0 gave false ones that look the same.

**Test.** [The script](../../../tests/bugs/lost-groups/upgrade_turns_aborted_into_unknown.py), which needs a build of 0.3.0.
