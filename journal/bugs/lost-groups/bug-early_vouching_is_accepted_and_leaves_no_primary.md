# An early vouching was accepted, and left no primary

*2027-01-10 · lost-groups · fixed*

**Found by** the independent check of disasters, 2027-01-10.

**How it showed.** The group asked for the very vouching that it had just been given.

**Cause.** A vouching excused only the peers that had already reported a lost disk.

**Fix.** It also holds for the first answer of each peer that had given none, while the group has had no primary since, and for no more peers than a majority needs. Refusing it instead is not possible: a silent peer may be gone for good.

**Test.** `a_vouching_holds_for_lost_disks_that_had_not_answered_yet` in `crates/replica/tests/group/gate.rs`, and [the script](../../../tests/bugs/lost-groups/early_vouching_is_accepted_and_leaves_no_primary.py).
