# An aborted transaction's commit was acknowledged, if a write took its number

**How it showed.** A client sends a retryable write under the number of its own open transaction, which no stock driver does, and the write [goes on without its seats](bug-retryable_write_takes_a_number_without_its_seats.md).
The transaction aborts, and leaves nothing. Its commit should be refused, but was acknowledged if one of these happened.

- The commit is sent to another router, or repeated there. The script showed this in 3 of 3 runs.
- The write's group is on the ballot, and its refusal of the seal is lost on the way. The second copy of the seal is told that the number has committed.
- The write's group is on the ballot, and that group or any other on it is lost during the commit.

The last two were staged with the router's test cluster, from `another_use_of_its_number_is_not_taken_for_a_transactions_commit`. No transaction was there in part.

**Cause.** A group's ledger had one bit for a number that has committed, whoever used it, and `vote_cast` gave that as `Vote::Committed` with no time. A router could not tell it from the attempt's own commit,
once that had been forgotten. [Two changes to `spread_refusal`](bug-lost_group_aborts_an_acknowledged_transaction.md) narrowed when it guessed, and no rule in a router can do more than narrow it.

**Fix.** The ledger has a second bit, `written`, for a number that a write committed and no transaction did (`Block::commit` in `shard/src/sessions.rs`). Such a group votes `Written`.
A status counts that as committed, as before. A seal, a ballot's poll, and a commit or an abort on another router count it as a refusal.

- **It cannot hide a transaction.** A write sets the bit only if the number had not committed in that group, a transaction's commit clears it, and a prepare is looked for before the ledger.
  So no group that voted for a transaction which committed ever says `Written`. Any other group could have said `Refused` before, and the router does with `Written` what it does with that.
- Receipts that pass to another group say whether a transaction has the number too (`LiveSession::is_transaction`). A removed group's ledger is copied whole.
- A commit with no token fences the number, as any does that finds nothing. That fence is marked `written`, so that it does not have the write called aborted if its group is lost later.
- A backup's outcomes carry the bit, in a field that may be absent, so earlier backups restore as they did.

**Tests.** `crates/router/tests/router/numbers.rs` has the three stories; moved and expired receipts, removed groups and restores; and the other direction, where the transaction did commit.
`test_a_commit_is_not_acknowledged_for_a_restored_write` has a real backup.
Seven of the eleven in `numbers.rs` fail on c43cd52, the three stories among them. The other four, which guard the other direction and restores, each fail with one rule of the fix taken out.
The script passed 3 of 3 runs, 1,500 simulator seeds passed, and so did a chaos run with reshaping and backups (seed 9131, 26 faults, 53,643 operations). A backup made by c43cd52 restored.

**Cost.** The format changes. A session that makes retryable writes takes up to 65 more bytes in its row, and so in each write's log entry, and two bits for each number in place of one, in backups too. No round is added. Not measured.

**Limits.** A backup by an earlier release does not say which numbers were writes', so after its restore a commit under one of those is still acknowledged.
If a transaction did commit, and all its groups are lost, its repeated commit may be unknown where the write used to answer for it.
