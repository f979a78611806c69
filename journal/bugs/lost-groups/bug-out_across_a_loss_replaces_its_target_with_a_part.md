# An `$out` across a loss replaced its target with a part

*2027-01-09 · lost-groups · fixed*

Found by the independent check of statuses, 2027-01-09.

The group of its temporary collection was lost half way. It wrote the rest to the empty successor, and renamed that over a healthy target.

**Cause.** Only a write that was in flight at the loss failed. Nothing remembered the earlier ones.

**Fix.** A command notes each group that has run one of its writes, and fails with `OutcomeUnknown` after any step if one of them has a successor since. That covers batches, `updateMany` and `$merge` too.
It is not enough for `$out`, whose loss may come after its last insert, and whose rename any router may finish. So whoever decides that rename looks for a record of lost ranges of the temporary collection, after its group has suspended it.

**Cost.** Two more reads of the catalog for an `$out`.

**Tests.** `out_replaces_its_target_with_every_result_or_not_at_all_whenever_a_group_is_lost` and `a_command_of_several_steps_does_not_succeed_with_only_those_after_a_loss` in `crates/router/tests/router/changes.rs`.
