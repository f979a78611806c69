# Upserts that search at length

*2027-01-08 · sharding · current*

**The problem.** An upsert that gives its whole shard key is one statement, so its search and its insert cannot be parted. But past about
1,000 rows its group gives up, and the router searches at a snapshot and inserts in a transaction. Nothing held the absence in between, so
four racing upserts made four documents (`tests/bugs/upserts_with_the_shard_key_race_in_a_large_range.py`). No test on small data could show it.

## Options

Only the last was built, so the others' costs are reasoned.

| Option | Why not |
|---|---|
| Document it, as MongoDB does | An answer would change as a range grows. |
| Let the statement search to the end | It would hold the primary's thread for as long as the range is large. |
| Lock the shard key's value, and search again | An unsharded collection has one value. Its indexed upserts would all wait for each unindexed one's scan. |
| Lock a hash of the filter | `{sku}` setting `code`, and `{code}` setting `sku`, would still race. |
| Have the group remember recent upserts, and test only those | One search, not two. But it needs a bound, a way out when that is passed or the primary is new, and a proof that this ends. |
| **List the new document, and search again** | **Chosen.** |

The router's insert carries its filter (`Change::InsertUnmatched`). The group lists the document for as long as it is locked, and any upsert
outside a transaction that would match it waits, whether its own search is short or long (`shard/src/upserts.rs`). The router then searches again
at a later time, which shows whatever came before the listing. Upserts that could not match each other's documents never wait.

**Cost.** An upsert that inserts after a long search makes that search twice. One that matches, or has an index, pays nothing but a look at an empty list.

**What it leaves.** Upserts that lack the shard key insert in different groups, and still race. So do those in clients' transactions, at any size:
that is write skew, and MongoDB has it too. The guarantees now say so.

**Test.** `racing_upserts_that_give_the_shard_key_…` in `crates/router/tests/router/batches.rs`, which made four documents before the fix.
