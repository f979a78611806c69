# After the loss of a cluster's only group, its commits are called aborted (open)

**How it shows.** A cluster's one data group loses all its disks, and its loss is accepted. A transaction that had been called `committed` is then called `aborted`, against P26. Its writes went with the disks.
[The script](../tests/bugs/only_groups_loss_calls_its_commits_aborted.py) is the test, and is expected to fail.

**Cause.** [A larger cluster says `OutcomeUnknown`](bug-lost_group_calls_its_commits_aborted.md), by the numbers of the seats that are left. An only group has every seat.

**No fix has been tried.** Nothing that is left tells an ID from before the loss from a new one, so the catalog would have to keep a seat, or no ID that it has not heard of could be called `aborted` again.
