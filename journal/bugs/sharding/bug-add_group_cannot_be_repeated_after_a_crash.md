# `add-group` could not be repeated after a crash

*2027-01-05 · sharding · fixed*

**How it showed.** The new nodes died after making their directories, and before syncing anything. Every repeat started them without
`--new-group`, so they waited for an operator. A first `cluster up` that was killed left the same.

**The cause.** The launcher took a directory that exists for a member that has formed. The converse was worse: until `addShard` had been
*answered*, a missing directory was taken for a new member's, although the group might hold data by then.

**The fix.** `cluster.toml` lists the groups that are `unformed`. A group leaves that list, durably, once it has a primary and before any
router is told of it. Its members get `--new-group` until then, and never afterwards.

**Tests.** `test_add_group_can_be_repeated_after_a_crash_before_the_group_has_formed`,
`test_a_first_start_that_dies_before_its_groups_form_is_finished_by_the_next` and
`test_emptied_members_of_a_group_whose_adding_was_interrupted_count_as_lost`.

**The cost.** One more field in `cluster.toml`.

**An independent check** ran the script and read the fix, and found nothing. It staged nothing else.

**Later.** If the group of an interrupted `add-group` was then removed, every later `add-group` started its nodes again and failed, until the next `cluster up`. Removing a group now
ends its adding. `test_a_group_can_be_added_after_one_whose_adding_was_interrupted_has_been_removed` failed without that.
An independent check read that against a repeated removal, and one by `removeShard` alone, and found nothing.
