# A change of shard key that a lost group had refused left a second copy of its document

*2027-01-05 · lost-groups · fixed*

**How it showed.** A write took a document from one group to another. The recipient prepared it, and the document's own group aborted it. Before the recipient had heard of that, which usually takes a second or less,
the document was written again in its own group, and that group lost all its disks. Once the loss was accepted the first write committed in the recipient, with the document as it was.
If the second write took it to a third group, it was now in two. If not, the document that was left lacked an acknowledged write, whose own group was the one that was lost.
[The script](../../../tests/bugs/lost-groups/lost_refusal_copies_a_document.py) showed the first. [Random runs](../../reviews/fourth-hunt.md) met each once, among some thousands that lost a group.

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

**Cost.** Such a commit takes one more round of replication, in its own groups, and holds its locks for that long. Each group logs one small row, and deletes it with the decision. The latency was not measured with care.
Other commits send one more byte. `Seal`, `Ballot` and `Bereft` have a new field, and `Ratify` and that row are new, which changes the format.
One that every group had prepared, and none that is left had ratified, used to commit after a loss, and now aborts. Nobody had been told that it committed.

**Limit (open).** A transaction that itself deletes a document in one group and inserts one in another is an ordinary one. If the first group is lost with its refusal, the insert commits.
A client can tell that from a commit whose other part went with the disks. A second transaction deletes the same document after the refusal, inserts it in a third group, and is acknowledged. After the loss both have committed,
which no order of the two explains, and groups that lost nothing have two copies. [`a_delete_and_an_insert_that_a_lost_group_had_refused_commit_nowhere`](../../../crates/router/tests/router/losses.rs) shows it, and is expected to fail.
By reading, any transaction that spans groups can conflict with a later one in that way. To ratify them all would end it, for a third round of replication in every such commit.
That was tried, by taking `has_changed_key` out of `needs_ratifying`. This test's story then stopped showing, and so did that of [the snapshot that is far ahead](bug-read-sees-half-across-a-loss.md), perhaps only because its transaction aborts.
Three other tests of the router's 562 failed: the one that counts a commit's rounds, and two about losses, which were not looked into. **It is a fix that is left to try.** It changes every commit across groups, and came too late to be attacked or run under load.

**Independent check.** The protocol held. The first form of its storage did not, and was replaced.

- **It took a group down with no fault.** Ratifications were a set in the row of losses, which was logged whole for each. With 8,000 changes of key committed at once, six nodes wrote 1,502 MiB.
  With 18,000, one group went through 17 terms in a minute and still had no primary, with 15,861 prepared. Each now has its own row: 33 MiB, and 66 MiB in 1.6 s with no election.
  Tests, in `crates/shard/tests/shard/bounds.rs`: `what_is_logged_to_ratify_does_not_grow_with_the_others_that_await_a_decision`, which failed before, and `a_ratification_outlasts_its_primary_and_goes_with_the_decision`.
- **No loss.** `a_change_of_shard_key_has_one_fate_wherever_its_router_and_its_primaries_fail` pauses or kills the router at each step, with elections in either group or both, and asks the status.
  By reading: a status, a token, a repeated commit and an overdue decision all reach a prepare through `tally`; readers and receipts wait for its locks; and `Ratify` on a decided or forgotten attempt is a `Poll`.
- **Vouching.** `an_acknowledged_change_of_shard_key_outlives_a_ratification_that_vouching_gave_up`. By reading, one case is worse than before: if a group is lost, and every other on the ballot is also
  put back to a disk from between its two rounds, an acknowledged change aborts in all of them. Vouching for an old disk warns that it gives up acknowledged writes.
- **Two losses.** By reading, the loop in `settle_bereft` ends, and two routers cannot disagree. `wrecks` passed seeds 1000 to 3999, and the simulator seeds 0 to 299.
- **Real processes.** The `promises` drill with lookup, unique, many, twins, status and bank, under kills, pauses, cuts and full disks. Seed 7, on the first form, held: 18 faults, 165,932 operations.
  Seed 8, on the second, added moves, backups, and old and empty disks: 17 faults, 240,513 operations. It **failed** on `backup/failed` alone: eight backups were refused with error 14031 while the catalog's disks were full.
  That is [an older bug](../sharding/bug-full_catalog_strands_a_move.md), which has nothing to do with ratifying: its script shows it on c43cd52 too.
- **The promise.** The sentence in `docs/guarantees.md` narrows "voted for", but only for a change that nobody was told had committed. No answer to a client is taken back.
- Not tried: removing a group during the round, on real processes; a loss under load on real processes; a model of the round.

## Independent check of the row

**It holds.** A ratification's key, `q, prepare time, 0`, shares a prefix with staged commits. By reading, both are only ever fetched by their whole key. The scans of prepares end before `q`, and those of ledgers and outcomes take `l`, `s` and `x`.
Every prepare ends in `SealedTransactions::decide`, which deletes the row. A successor loads it only for a ballot that `needs_ratifying`, and routers ask to ratify no other.

`a_ratification_is_answered_once_replicated_and_leaves_no_row_however_it_ends`, in `shard/bounds.rs`, shows that neither `Ratify` nor its repeat is answered before replication, and that a successor logs a row that was lost.
No row is left after a commit, an abort, a supersession or an abstention, with a failover or without, or after a late `Ratify`. This check ran no real processes and no simulator seeds, and only read the case of a commit that takes several turns.

## Closed

[Every commit across groups is now ratified](../../decisions/ratify-every-commit.md), which ends the limit above. `a_delete_and_an_insert_that_a_lost_group_had_refused_commit_nowhere` passes, with its body unchanged.
