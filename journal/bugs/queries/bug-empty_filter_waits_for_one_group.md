# A request that could match no key waited for one particular group

*2027-01-05 · queries · fixed*

**How it showed.** `find({key: {$in: []}})`, and any update or delete with such a filter, waited for the election of the collection's first group. A retryable one also waited for its
session's receipt group, as did an insert that was refused before it was sent.

**Cause.** Some group must check the route, and some group must keep the receipt, since a copy could meet a collection of that name with another shard key. Both were fixed choices.

**Fix.** Both go to any owner that has just shown that it has a primary (`Scan::open`, a join's probes, `WriteOp::receipt_home`). Copies may then choose different groups, which does no harm: under this shard key none can change anything,
every owner has the receipts from before the collection had that key, and whatever takes the name is given every owner's. An upsert can change something, so it keeps its one group.

**Tests.** `a_filter_that_can_match_no_key_needs_no_particular_group`, `nor_does_an_insert_that_is_refused_for_its_shard_key_and_it_stays_refused` and
`a_write_that_can_match_no_key_keeps_its_answer_whichever_group_is_asked`, in `router/outages.rs`. All fail without the fix. The last two repeat the write before and after the collection is sharded or dropped.

**Cost.** One more round trip for such a request, and a quarter of a second if it is the first to meet the silence. A group that fails between its two answers is still waited for.

A malformed filter was [mended later](../transactions/bug-write_by_expr_waits_for_unrelated_group.md).

**Independent check.** By reading: a receipt is refused under a stale route in any group; a group that gives up its last range passes its receipts on; and nothing that differs between copies decides whether an insert is refused or a
filter excludes every key. No way was found for two copies to give different answers. [Two were found later](../retries/bug-stopped_batch_goes_on_in_a_late_copy.md).
