# A `$merge` across a move and a loss succeeded with a part

*2027-01-09 · lost-groups · fixed*

The independent check of the fixes to definitions, 2027-01-09, found this. Its first results moved to a group that was then lost, and it was acknowledged with 1,000 of 2,000.

**Cause.** A command watched only the groups that it had sent writes to.

**Fix.** It also keeps the route of its first write to each collection. Once it hears of a loss, it reads the record of the lost ranges, and fails with `OutcomeUnknown` if they are not those that the group had in that route. Batches and `updateMany` pass the same check.
Failing on any loss was rejected, since it would fail commands of healthy groups. Today's layout cannot tell, since a successor may have given the range away.

**Cost.** A command that spans an accepted loss reads the catalog at each later step, and may fail for a move that carried none of its writes.

**Not covered.** A range that leaves the group, is written to, and returns before the loss, all within one command, leaves the same layout.

**Test.** `a_command_fails_for_the_loss_of_another_group_only_if_its_writes_had_moved_there` in crates/router/tests/router/changes.rs.
