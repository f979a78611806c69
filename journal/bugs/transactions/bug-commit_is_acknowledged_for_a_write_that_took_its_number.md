# An aborted transaction's commit was acknowledged, if a write took its number

*2027-01-05 · transactions · fixed*

**How it showed.** A client sends a retryable write under the number of its own open transaction, which no stock driver does, and the write [goes on without its seats](../retries/bug-retryable_write_takes_a_number_without_its_seats.md).
The transaction aborts, and leaves nothing. Its commit should be refused, but was acknowledged if one of these happened.

- The commit is sent to another router, or repeated there. The script showed this in 3 of 3 runs.
- The write's group is on the ballot, and its refusal of the seal is lost on the way. The second copy of the seal is told that the number has committed.
- The write's group is on the ballot, and that group or any other on it is lost during the commit.

The last two were staged with the router's test cluster, from `another_use_of_its_number_is_not_taken_for_a_transactions_commit`. No transaction was there in part.

**Cause.** A group's ledger had one bit for a number that has committed, whoever used it, and `vote_cast` gave that as `Vote::Committed` with no time. A router could not tell it from the attempt's own commit,
once that had been forgotten. [Two changes to `spread_refusal`](../lost-groups/bug-lost_group_aborts_an_acknowledged_transaction.md) narrowed when it guessed, and no rule in a router can do more than narrow it.

**Fix.** The ledger has a second bit, `written`, for a number that a write committed and no transaction did (`Block::commit` in `shard/src/sessions.rs`). Such a group votes `Written`.
A status counts that as committed, as before. A seal, a ballot's poll, and a commit or an abort on another router count it as a refusal.

- **It cannot hide a transaction.** A write sets the bit only if the number had not committed in that group, a transaction's commit clears it, and a prepare is looked for before the ledger.
  So no group that voted for a transaction which committed ever says `Written`. Any other group could have said `Refused` before, and the router does with `Written` what it does with that.
- Receipts that pass to another group say whether a transaction has the number too (`LiveSession::is_transaction`). A removed group's ledger is copied whole.
- A commit with no token fences the number, as any does that finds nothing. That fence is marked `written`, so that it does not have the write called aborted if its group is lost later.
- A backup's outcomes carry the bit, in a field that may be absent, so earlier backups restore as they did.

**Tests.** `crates/router/tests/router/numbers.rs` has the three stories; moved and expired receipts, removed groups and restores; and the other direction, where the transaction did commit.
`test_a_commit_is_not_acknowledged_for_a_restored_write` has a real backup.
Seven of the first eleven in `numbers.rs` fail on c43cd52, the three stories among them. The other four, which guard the other direction and restores, each fail with one rule of the fix taken out.
The script passed 3 of 3 runs, 1,500 simulator seeds passed, and so did a chaos run with reshaping and backups (seed 9131, 26 faults, 53,643 operations). A backup made by c43cd52 restored.

**Cost.** The format changes. A session that makes retryable writes takes up to 65 more bytes in its row, and so in each write's log entry, and two bits for each number in place of one, in backups too. No round is added. Not measured.

**Early backups** do not say which numbers were writes', so after the restore of one a commit under any of its numbers is `OutcomeUnknown`, a real transaction's too (`so_does_one_by_an_earlier_release`). Their status is still `committed`.
The field was first left out when it was empty, which looks the same. Listings now always have it, and a restore fills it in if any of the backup's own outcomes has one, as the catalog's always do from that release on.
A cluster that was restored before this change has no such help, and says unknown for a session that made no retryable write.

**Limits.** If a transaction did commit, and all its groups are lost, its repeated commit may be unknown where the write used to answer for it.

## Independent check

**Verdict: sound, with one mend.** No way was found for it to touch a stock driver.

**What broke.** A group that had [abstained](bug-commit_that_only_pins_outlive_is_called_aborted.md), and had been passed a write's receipt under the same number while it was prepared, voted `Written`. That passed for a refusal,
so a transaction that had committed in a lost group was called aborted when its commit was repeated. It takes a number that is used twice. An abstention now comes first (`vote_cast`).
`a_write_does_not_turn_an_abstention_into_a_refusal` fails without that. A further check read this mend, and staged nothing: it only turns a refusal into an unknown outcome, in a group that has abstained.

**Why drivers are safe.** Only a receipt sets the bit, and only under its own ID. A router's own transactions each take a fresh ID from `lend_id`, and their receipts are under another.
To test that, a build was made to panic if a ballot or a commit ever met `Written`, or a write and a transaction committed under one number. Of the router's tests only the 13 that misuse a number tripped it.
Nor did 1,600 simulator seeds, with moves, global indexes, renames and shared IDs, or a run of `promises` with 15 faults and 183,585 operations.
That run's verdict was a violation, since it had the `backup` and `restore` workloads together, and 56 backups were rightly refused during a restore. It found nothing else.

- Every match on `Fate` and `Vote` was read. The wildcards and comparisons all treat `Written` as decided, and not as a transaction's commit.
- `a_drivers_transactions_stay_committed_among_its_writes` repeats commits after pairs of moves, drops, renames, expiry, elections, a loss and a removal. `a_drop_or_a_rename_leaves_them_apart` does so with a number used twice.
- `adopt_highest` leaves `Written` as it is when a transaction's commit is passed to it, as it does a refusal. The transaction's own group answers for it, and if that is lost the commit is not refused. That has a test.
- `Written` leaves no veto, and its fence is not taken for an abort. By reading, each can only turn `aborted` into unknown.
- A backup by c43cd52 restored, and its transactions' commits were acknowledged. So was one under a write's number, which is the limit above. After the backup by 59a52e3 in `tests/`, every such commit is `OutcomeUnknown`.
- `promises` held, with `rerun`, `status` and `move` among its workloads: seed 4107 before the mend (15 faults, 296,512 operations, groups added and removed), and seed 4108 after it (13 faults, 70,567 operations, 75 backups).

Not tried: logins, full disks, the loss of a group under load, and the cost.
