# A transaction committed after `TransientTransactionError`

*2027-01-05 · transactions · fixed*

**How it showed.** A transaction's second statement reached another router than its first, and failed with the label. The first
router then committed the rest.

**Cause.** A router marked a transaction that it did not know as aborted in its own memory alone, and gave the label on the
strength of that. A command that it refused for any other reason, such as an unknown one, stopped nothing either.

**Fix.** A router that has not won an ID reports a failure only once three of [its seats](../../decisions/one-fate.md) have answered it as a rival.
After that the winner cannot commit, unless one of them said that it was committing already, and then there is no label. An
`abortTransaction` without a token does the same. With fewer than three answers the router closes the connection.

**Tests.** `test_a_transaction_split_between_routers_commits_no_part` and `test_a_statement_that_another_router_cannot_parse_aborts_the_transaction`
in `tests/test_one_fate.py`; `a_router_that_hears_too_few_seats_promises_nothing` in `router/tests/router/claims.rs`.

**Cost.** Such an error takes one replication round. When too few seats answer, a first statement ends with a closed connection
where it used to get `HostUnreachable`, and may outlast its `maxTimeMS` by a second.

**An independent check** found no ID that both had the label and committed, in [its run with split transactions](bug-parallel_statements_through_two_routers_half_commit.md).
It read the paths by which a statement can fail before it has claimed, and found none that skips the seats. It did not stage a closed connection with a real driver.
