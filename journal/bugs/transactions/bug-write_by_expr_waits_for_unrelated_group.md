# A write that gave its shard key in `$expr` waited for an unrelated group

*2027-01-05 · transactions · fixed*

**How it showed.** `updateOne({$expr: {$eq: ["$warehouse", 0]}}, ...)`, if it was retryable, waited in some sessions for the election of a group that it could not match in. So did one with a malformed filter.

**Cause.** Every copy must pick the same group for the receipt. Each has its own value in place of `$$NOW`, and the router could not tell which expressions had named it, so it ignored them all.

**Fix.** A value that comes from the time, directly or through `let`, is now written as `$const`, and any other as `$literal`. They mean the same. Only clauses with that mark are ignored
(`timeless_clauses` in `document/src/variables.rs`), and every copy has it in the same places. Nothing else can differ: `$rand` is refused. A filter that is malformed, and has no mark, fails in every copy and under any
shard key, so any owner may keep its receipt.

**Tests.** `a_write_that_names_its_key_in_an_expression_needs_only_that_keys_group` and `a_write_whose_filter_is_malformed_needs_no_particular_group`,
in `router/outages.rs`, which fail without the fix; the one in `variables.rs`, which binds each kind of clause at two times; and `a_write_by_an_expression_finds_its_receipt_wherever_its_keys_move`.

**Cost.** Such a write's receipt is now in another group, so a retry must not cross from a router of an earlier build to one of this. Builds with different format versions never share a cluster.
If only the time narrows the key, [copies can match in any group](../../reviews/waits-that-remain.md#receipts), and so any may keep the receipt.

## Independent check

Nothing was found. One line parses `$literal` and `$const` alike, and nothing else looks for either; eleven kinds of projection, stage and update gave the same answers with each. Whatever differs between two
copies lies inside a marked clause, and dropping a clause only widens a filter, so they pick one group.
