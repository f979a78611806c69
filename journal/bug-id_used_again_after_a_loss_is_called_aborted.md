# An ID that is used again after a loss is called aborted (open)

**How it shows.** A transaction commits, and three of its session's seats are then lost, as with a cluster's only group. Its status is `OutcomeUnknown`. Its client sends a statement under the same ID,
or an abort with no recovery token, to a router that did not run it. The status is now `aborted`, against P26. No stock driver does this. [The script](../tests/bugs/id_used_again_after_a_loss_is_called_aborted.py) shows both.

**Cause.** [A seat shows that an ID is new](bug-only_groups_loss_calls_its_commits_aborted.md) by having heard it claimed since the loss. A claim that was delayed across the whole loss could mislead it too; that was not staged.

**Why it stays.** A first statement that is sent again is the same, to all that is left, as the first statement of a new session. To call neither aborted would leave unknown, for good, the status of
every session's first transaction that did not commit. A seat in the catalog could tell them apart only if commits waited for it, against promise 5.

An abort or a later statement could be told apart, by a flag in `Claim` that kept it from beginning a run. That has not been tried. It would change the format, leave the first case as it is,
and make unknown the status of a new session's transaction whose first statement was malformed.
