# After the loss of a cluster's only group, its commits were called aborted

*2027-01-05 · lost-groups · fixed*

**How it showed.** A cluster's one data group lost all its disks, and its loss was accepted. A transaction that had been called `committed` was then called `aborted`, against P26. Its writes went with the disks.

**Cause.** [A larger cluster says `OutcomeUnknown`](bug-lost_group_calls_its_commits_aborted.md), by the numbers of the seats that are left. An only group has every seat, and two groups that are lost together can have three.

**Fix.** Accepting a loss marks in the catalog each bucket that lost three seats, as *blind* (`router/src/transaction/old_numbers.rs`). An ID of such a bucket is `aborted` only if it was called so before,
a group that is left vetoed it, or a seat shows that it is new. Otherwise it is `OutcomeUnknown`. A seat shows that by the *run* in its row (`protocol/src/claim.rs`): the latest numbers that were claimed there without a gap.
Once a transaction has both begun and asked to commit there, the run covers every later number. One claim does not vouch for later numbers, since it may be a late copy.

A seat in the catalog would not do. A commit cannot wait for it (promise 5), so it would miss those that were made while the catalog elected.

**Tests.** `after_the_loss_of_most_seats_only_what_is_known_to_be_new_is_called_aborted` and the one after it in `crates/router/tests/router/losses.rs`, which fail without the fix; and [the script](../../../tests/bugs/lost-groups/only_groups_loss_calls_its_commits_aborted.py).

**Cost.** A seat's row grows by two small fields. After such a loss, a status of `aborted` takes one more round. The row, the catalog's old numbers and the new `FetchClaims` change the format.

Until a session has tried to commit a transaction since the loss, three kinds of new ID that did not commit are `OutcomeUnknown` too. Nothing that is left tells the first two from an ID of before the loss.

- One of which the cluster has heard nothing.
- A retryable write that failed, if it is the session's first or follows a gap. It may be a retry.
- One that came before a gap in the numbers, unless its status had been asked for.

**Limit.** A client that sends a statement or an abort under an ID that it had committed before such a loss [makes that ID look new](bug-id_used_again_after_a_loss_is_called_aborted.md). No stock driver does.

**Under load**, by the fix's author. 32 clients ran transactions and repeated writes without the shard key while a group was lost, once each with one, two and three groups. Of 5,815 statuses none
contradicted the data or what its client had been told, and none of the 2,511 that began after the acceptance was unknown. No write applied twice.

## Independent check

Its tests fail without the fix. Runs were read against late writes, gaps, seats that move and a second loss. Nothing was found but the limit above, which now has a script.

**With logins on**, clusters of one, two and three groups each lost one under load. Each of 2,454 transactions was then asked about by its user, by another, and by `root` with and without `user`.
No answer contradicted the data or what the client had been told, and none that began after the acceptance was unknown to its user. In a blind bucket, anyone else must give `user`,
even for a new ID: the asker's own session of that ID is unknown, and that is the answer. Logins were not turned on or off across a loss.

**Two groups at once.** With g0 and g1 both formed again, accepting the loss of g0 failed, since `finish_joining` asked g1 for its sessions. The error named g1, and accepting that first was a way forward.
It now asks a group that is left, if any is. `groups_that_were_lost_together_can_be_accepted_in_either_order` fails without that.
A second check confirmed that, and staged three groups lost of four. By reading: with no loss the same group is asked as before, and a router that has not yet met the other successor only fails as it did.
