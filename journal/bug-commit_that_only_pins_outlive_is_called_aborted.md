# A commit that only its pins outlive is called aborted (open)

**How it shows.** A transaction reads in one group and shares a counter in another, which stores the commit. Its router dies before the first has heard. The session goes on, and the counter moves to a third group.
The second then loses all its disks, and its loss is accepted. The status is `aborted`, though the increment is there, against P27. [The script](../tests/bugs/commit_that_only_pins_outlive_is_called_aborted.py) is the test, and is expected to fail.

**Cause.** A bereft ballot aborts if no group that is left has a write of it (`decision_of` in `router/src/transaction/bereft.rs`). That group's refusal then counts as
[a veto](bug-lost_group_calls_its_commits_aborted.md), which is taken for proof that it never committed.

**No fix has been tried.** If such an abort left no veto, the status would be `OutcomeUnknown`. To commit it would be wrong, since the lost group's refusal may have been reported.
