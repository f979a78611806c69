# A filter that excluded its own shard key lost its receipt

*2027-01-05 · queries · fixed*

**How it showed.** To an independent check of [where receipts are kept](../transactions/bug-writes_need_an_unrelated_group.md), though it is older than that change.
A retried upsert by `{site: {$eq: 1, $gt: 5}}` inserted twice, after a move between two other groups. A retry of an update by
`{site: 2, $expr: {$eq: ["$site", …]}}` was told that it had matched nothing, if its `$expr` had come to another value, as one with `$$NOW` may.
The other way round, a write that had been told "no match" was applied.

**Cause.** A filter that can match no key is sent to the collection's lowest group. If it also gave the whole shard key, `Route::pinned_owner` took
that group for the key's owner, and the receipt was kept there. But no key ties a receipt to that group, so no move carries it to the next lowest.

**Fix.** `pinned_owner` leaves every `$expr` out, and gives only the owner of a key that can match. Any other such write is searched for, and keeps its
receipt as one without a shard key does.

**Tests.** `an_upsert_whose_filter_can_match_nothing_inserts_once` and `an_expression_that_excludes_the_shard_key_does_not_hide_the_receipt`. Both fail without it.

**Cost.** The filter's bytes are searched once for `$expr`. A write that gives its shard key only in an item of `$and` that also has an `$expr` is searched for,
and may need its session's receipt group.

**Independent check.** By reading: a key that gives two ranges, such as null, ranges that overrun their budget, and `$expr` as a mere value. Wherever a filter has one
owner today, every later home of its receipt is sent that owner's receipts. Nothing was found.
