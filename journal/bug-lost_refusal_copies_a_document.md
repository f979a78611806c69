# A change of shard key that a lost group had refused left a second copy of its document

**How it showed.** A write took a document from one group to another. The recipient prepared it, and the document's own group aborted it. Before the recipient had heard of that, which usually takes a second or less,
the document was written again in its own group, and that group lost all its disks. Once the loss was accepted the first write committed in the recipient, with the document as it was.
If the second write took it to a third group, it was now in two. If not, the document that was left lacked an acknowledged write, whose own group was the one that was lost.
[The script](../tests/bugs/lost_refusal_copies_a_document.py) showed the first. [Random runs](fourth-hunt.md) met each once, among some thousands that lost a group.

**Cause.** The groups that are left [cannot tell a lost refusal from a lost prepare](bug-lost_group_aborts_an_acknowledged_transaction.md), and commit. That looks like a commit whose other part
went with the disks, unless what that part would have changed has left the group. [A move says so](bug-lost_refusal_commits_half_of_a_transaction.md), and a change of shard key did not.

**Fix.** A commit across groups that changes a shard key leaves the trace that would be too dear for all commits.

- Its ballot `needs_ratifying`. Whoever finds it prepared in every group has each of them log that (`Request::Ratify`), and only then decides or reports a commit (`tally` in `router/src/transaction/settle.rs`).
- So if none of the groups that are left has ratified it, it has committed nowhere, and it aborts. If any has, no group had refused it. The rest then ratify it, in case that one is lost next, and it commits (`transaction/bereft.rs`).
- A group ratifies only for a router that knows of the same losses as it does, so a late request cannot undo the grounds of an abort (`ratify` in `shard/src/losses.rs`).

A muster would not close the second story, in which nothing leaves the lost group. Nor could its group vote first, if a transaction swaps two documents.

**Tests.** In `crates/router/tests/router/losses.rs`: `a_change_of_shard_key_that_its_lost_group_had_refused_commits_nowhere` has both stories, and fails without the fix.
`a_change_of_shard_key_is_ratified_in_all_that_are_left_before_it_commits_in_any` loses two groups, and fails if the rest do not ratify. Two more check that an acknowledged one is kept, and that a paused router agrees. And the script.
`a_late_request_to_ratify_does_not_undo_an_abort` fails without the last rule. The model `loss` does not have this round.

**Cost.** Such a commit takes one more round of replication, in its own groups, and holds its locks for that long. Each group logs its row of losses again, with about 12 bytes for each such commit in flight. Not measured.
Other commits send one more byte. `Seal`, `Ballot`, `Bereft` and the row of losses have a new field, and `Ratify` is new, which changes the format.
One that every group had prepared, and none that is left had ratified, used to commit after a loss, and now aborts. Nobody had been told that it committed.

**Limit.** A transaction that itself deletes a document in one group and inserts one in another is an ordinary one. If the first group is lost with its refusal, the insert commits.
