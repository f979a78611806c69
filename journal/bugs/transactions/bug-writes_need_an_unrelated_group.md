# Two kinds of write needed a group that they did not touch

*2027-01-05 · transactions · fixed*

**How it showed.** While one group elected, some sessions' writes to the others failed or waited: a transaction that began with a
`deleteMany` that matched nothing, and a retryable `updateOne` by an `$in` of shard keys.

**Cause.** Both needed a place for a record, and took the session's receipt group, which is any of the collection's.

**Fix.**
- A transaction takes a *witness* only at its commit, and only if no group has answered a write. It is one that the statement searched, or any
  active group if the collection was missing, and one that is answering if there is a choice. No recovery token names it, since a token's groups
  must all vote.
- A retryable write that narrows the shard key keeps its receipt with the owner of one key: the start of one of the filter's ranges, picked by the session
  (`Route::receipt_home`). Every copy picks the same key, and a move takes receipts wherever it takes a key. `$expr` is left out of the choice, since
  `$$NOW` differs between copies. A write that fails before it is sent uses the same group.

**Tests.** `a_transaction_whose_write_matches_nothing_needs_no_other_group` and `a_retryable_write_needs_only_the_groups_that_its_filter_names` fail without it.
`a_write_to_a_list_of_keys_finds_its_receipt_wherever_they_move` and `copies_whose_expressions_differ_share_a_receipt` guard what it could have broken.

**Cost.** A change of protocol, though of no message: routers with and without it would look for one receipt in two groups, so they must not serve one cluster.
If a transaction whose writes all matched nothing loses its router before it commits, learning that it aborted needs every group, as for one that only read.
Writes by one open-ended range keep their receipts in one group.

**What is left.** A filter that narrows the key only by `$expr` was [mended later](bug-write_by_expr_waits_for_unrelated_group.md), unless that uses the time.
One that can match no key, and an insert with an invalid shard key, were [mended later](../queries/bug-empty_filter_waits_for_one_group.md).

**Independent check.** By reading: a chosen key's owner changes only by a move, sharding, a drop, a rename or a group's removal, and each passes receipts
on. A `let` variable can only be named within `$expr`, and the ranges' work budget is the same for every copy. A witness that is being removed refuses its
vote, and a router that is asked to repeat the commit without a token's groups polls them all. But a filter that gives the shard key and excludes it
[did lose its receipt](../queries/bug-filter_that_excludes_its_own_shard_key.md), which is mended.
It also committed 90 transactions that matched nothing, before, during and after a group's removal, and repeated each commit on another router after
a failover, with and without its token. Each kept its answer. Four that outlived the removal were aborted (251), as a driver reruns.

A second check found that the witness for a missing collection could be a group that was still joining, and had not been given the fences. A transaction that had been
reported aborted then committed, though with no change to any document. Only a group that has joined is named now. The test is
`a_transaction_that_was_reported_aborted_finds_no_witness_in_a_joining_group`, which fails without that.
