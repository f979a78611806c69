# An aborted transaction's commit is acknowledged, if a write took its number (open)

**How it shows.** A client sends a retryable write under the number of its own open transaction, which no stock driver does, and the write [goes on without its seats](bug-retryable_write_takes_a_number_without_its_seats.md).
The transaction aborts, and leaves nothing. Its commit is refused as it should be, unless one of these happens. Then it is acknowledged.

- The commit is sent to another router, or repeated there. The script shows this, and did in 3 of 3 runs.
- The write's group is on the ballot, and its refusal of the seal is lost on the way. The second copy of the seal is told that the number has committed.
- The write's group is on the ballot, and that group or any other on it is lost during the commit.

The last two were staged with the router's test cluster, from `another_use_of_its_number_is_not_taken_for_a_transactions_commit`. No transaction was there in part.

**Cause.** A group's ledger has one bit for a number that has committed, whoever used it, and `vote_cast` gives that as `Vote::Committed` with no time. A router cannot tell it from the attempt's own commit,
once that has been forgotten. [Two changes to `spread_refusal`](bug-lost_group_aborts_an_acknowledged_transaction.md) narrowed when it guesses, and no rule in a router can do more than narrow it.

**A fix that is left to try.** Keep a second bit, for a number that a write committed and no transaction did. A group with that bit refuses every seal, and every poll that is made for a commit. The bit has to pass
with receipts to other groups and successors, and it changes the format. The receipts themselves will not do: they go with the session's next number, and a move can bring them to a group where the transaction did commit.
