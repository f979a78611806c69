# A commit's first vote left its other groups unattended

*2027-01-05 · operations · fixed*

**How it showed.** Found by reading, and staged in tests. None of it needs a lost group. One group votes before the others are sealed if it [keeps a write's receipt](../lost-groups/bug-retry_applies_twice_once_its_receipt_is_lost.md),
or if the commit came with [an early token](../lost-groups/bug-lost_group_aborts_an_acknowledged_transaction.md). Those fixes brought this.

- If that vote took over a second, a retryable write without the shard key never ended. Its document's group asked the router whether the attempt was open, was told no, and dropped it, on every try.
- If that group elected, a transaction kept its locks in the others throughout, though it was not prepared there. Promise 5 says that it loses them to whoever wants them.
- If it refused, the reason could be lost, since the others were then polled and their refusals might come first. A lack of space then looked like a conflict, and the write was tried again.

**Cause.** The first vote was sent as any seal is, which assumes that every group is being sealed at once.

**Fix.** It is sent as a statement is: the attempt counts as open, and the other groups are told if it stalls (`first_vote` in `router/src/transaction/commit.rs`). Its refusal is the tally.

**Tests.** `a_write_commits_however_slowly_its_receipts_group_votes`, `a_commit_whose_first_voter_is_electing_loses_its_locks_in_the_other_groups` and `a_write_whose_first_voter_has_no_room_is_told_so`, in `router/losses.rs`.

**Cost.** Such a commit can now be aborted by a rival while its first voter is silent. No format changes.

## Independent check

The fix holds, and all three tests fail without it. A group that gives up its locks meanwhile refuses its seal, and the first voter's refusal is still spread before it is reported.
`a_commit_is_whole_and_is_told_truly_whatever_happens_during_its_first_vote` adds a rival, and an election on either side, during votes of 5 ms to 3 s. A router's death at that point was only read.
