# One transaction ID committed twice

*2027-01-05 · retries · fixed*

**How it showed.** A committed transaction was sent again, with the same session and number, through another router, after its
document had changed its shard key. It committed again. So could one that had been aborted.

**Cause.** Only the router that ran a number, and the groups that voted on it, knew that it was spent.

**Fix.** [Seats](../../decisions/one-fate.md) grant a number to one attempt, for good, whatever it writes to and however it ends. A second run is
refused before its first statement.

**Tests.** `test_a_number_does_not_run_again_in_other_groups` in `tests/test_one_fate.py`;
`a_number_is_spent_for_every_router_however_its_run_ended` and `claims_follow_their_seats_from_one_group_to_six_and_back` in
`router/tests/router/claims.rs`; and the simulator's `STRAY_SEEDS`.

**Cost.** That of [the seats](../../decisions/one-fate.md#what-it-costs).

**An independent check** started some 600 IDs of [its run](../transactions/bug-parallel_statements_through_two_routers_half_commit.md) again through both routers, after
the seats had moved, and none ran. An ID could be won twice [after vouching for an old disk](../lost-groups/bug-seats-after-lost-disks.md), which is mended. Two ways
to use one twice were dealt with later, and neither is taken by a stock driver: [after a restore](../backups/bug-restored_transaction_commits_again.md), and
[by a retryable write](bug-retryable_write_takes_a_transactions_number.md), of which a part remains.
