# A third hunt: lost groups and a vouched catalog

*2027-01-05 · testing · record*

What was proved has a page of its own, or a section in the page of the fix that it broke. These were dismissed, by reading unless a test is named.

- **A drop that is sent on to a successor.** A drop is final in the catalog before any group hears of it, so it cannot be stale.
- **A handover whose recipient is lost.** The donor's choice stands, and the range is lost with its owner. Without that choice the donor keeps it: `a_move_does_not_go_on_with_the_successor_of_a_group_that_held_part_of_its_copy`.
- **A route that a router worked out from a lost donor's choice, when its recipient said otherwise.** The acceptance calls the move off in its next step, which raises the version past that route's.
- **A read of an earlier time on a router that heard of the successor late.** The time at which it heard comes from the catalog's reply, so it is at or above the listing.
- **A witness that is a successor.** It is on the ballot, so its fence is checked as a voter's is.
- **A repeat of `WriteOff` that arrives once the successor serves.** A group heeds it once for each founding, and none goes on to that group's own successor.
- **A rename or a drop that waits for a lost group.** The catalog decides those, and the successor is merely told.

**What cannot be mended.** A transaction or a retryable write that ran only in the lost group is lost with it, status and all: no other group ever knew of it. It is `aborted` afterwards, [even if its writes had moved](../../tests/bugs/lost-groups/lost_group_calls_its_commits_aborted.py).

**A catalog that is vouched for, and forgets a loss,** was staged later. It lists the lost group again, so the successor is a stranger until the loss is accepted a second time, and that records the old numbers afresh.
No retry runs again and no commit is called aborted, before or after: `a_loss_that_a_vouched_catalog_has_forgotten_lets_nothing_run_again_or_be_called_aborted`.
