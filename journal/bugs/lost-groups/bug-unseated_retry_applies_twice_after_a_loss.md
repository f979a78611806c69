# A write that went on without its seats applied twice after a loss

*2027-01-05 · lost-groups · fixed*

**How it showed.** Retryable writes without the shard key were sent while the catalog and their documents' group were down, and ran when those returned. The other group then lost all its disks, and its loss was accepted.
Retries changed 18 of 40 documents a second time, against P33.

**Cause.** [A retry was refused after a loss](bug-retry_applies_twice_once_its_receipt_is_lost.md) only if a seat that was left had heard its claim. These claims reached only the group that was lost, which had the receipts too.

**Fix.** The number stays with the document. A group that prepares a write whose receipt is elsewhere makes that number the session's highest (`Sessions::reach`), and a move passes that on as it does a receipt.
Accepting a loss copies each session's highest from the groups that are left to the catalog, beside the seats' numbers. It does so after the write-off, when nothing more can be prepared on the lost vote.

Nothing that acts only at the loss can do it: the groups that were left knew only the router's own ID for the write, so its retry looked like any new write. Nor is it enough to do this only for a write that lacked its seats,
since three seats can be lost together.

**Tests.** `a_write_that_went_on_without_its_seats_is_not_applied_again` in `crates/router/tests/router/losses.rs`, which fails without the fix; and [the script](../../../tests/bugs/lost-groups/unseated_retry_applies_twice_after_a_loss.py).

**Cost.** A write whose receipt and document are in different groups logs one more row in the document's group, with its prepare. It takes no more messages or rounds. That group then refuses the session's earlier numbers,
as it would after any write of its own. Accepting a loss reads every session's row in every group, and keeps about 20 bytes of each in the catalog. Not measured. `Seal` has a new field and `ListHighest` is new, which changes the format.

## Independent check

Its test fails without the fix. It caused one bug, in clusters that never lose a group, which is fixed.

A write that is prepared in a group replaces the receipts of the session's earlier number there. If it then aborted, which takes a third group, it left no receipt anywhere, so nothing was
published when the session fell idle. After a move, a repeat of the earlier write with a fresh time ran again. No stock driver repeats a number that it has left behind.
Now an idle session whose highest number has not committed publishes the one below (`Head::expired`). To publish that number itself could stop a long batch that is still running elsewhere.
The test is `a_write_that_only_an_aborted_one_has_overtaken_is_refused_wherever_it_would_now_run` in `receipts.rs`. It passed before the first fix, and failed between the two. Two groups now publish such a session.

Read, and found sound: every other reader of `highest` (votes, statuses, adoption, a move's last parcel, backups' outcomes, a removed group's ledger), the router's own IDs, and full disks.
To these it looks like a direct write that failed. With logins on, 1,112 writes without the shard key were each sent at least twice while a group of two or three was lost. None applied twice.

**A second check**, of `Head::expired`. Its test fails without it. It caused one bug, which is fixed. An idle session now keeps its names, so a retry of the number that it had reached changed nothing, and left it idle.
If that retry was the first to apply, a move did not carry its number. With no seat having heard of it, and all the groups of the write lost, a repeat applied twice. `Sessions::reach` now makes the session live in any case,
which logs one more row for each later statement of such a batch. The test is `nor_is_one_that_was_first_applied_by_a_late_retry` in `losses.rs`. It passes before `Head::expired`, and fails between that and this.

`a_number_that_was_only_reached_stops_no_later_write_and_is_published_once` stages a reached write that commits, with and without a move before it falls idle, and then a new group. Nothing was found. Read, and found sound:
only idle rows are asked for `expired`, and a bar stops no number that a session may still use. It leaves at most one row for a session in each group, as an expired receipt does.

**A third check**, of that change to `Sessions::reach`, found nothing. It was by reading, and a run of its tests. The change alters no fate, receipt or bar, and a number whose receipts have expired stays refused.
In any cluster, a session stays live for longer, and each later statement logs the session's row again, with the latest receipts that share it. That cost was not measured.
