# A copied document forgot a removed field's place

*2027-01-05 · queries · fixed*

**How it showed.** `$unset`, `$replaceWith: "$$ROOT"` and then `$set` of the same field put it last, in an aggregation or an update. MongoDB returns it to
its old place. Equality and `$group` heed that order.

**Cause.** [Stages kept a hole where a field was](bug-aggregation_forgets_a_removed_fields_place.md), but expressions read the document without them.

So did an inclusion, `$facet` and `$setField`.

**A first fix** evaluated an expression twice, with holes and without, and believed the result with holes only if it was otherwise the same. That could not serve
`$setField`, whose very result depends on a hole, nor an expression that also measures a document. It is gone.

**Fix.**

- An expression is evaluated once (`expression/holes.rs`). Only the listed *carriers*, which pass documents on, are given arguments with holes. Any other operator's
  are cleaned first, so one that is forgotten costs a place and never a value. Comparisons, keys and error messages pass over holes.
- `$setField` fills a hole, in `$group`, `let` and `startWith` too. In `$match` it does not, as in MongoDB.
- An inclusion keeps the holes within what it includes. After a stage that rewrites documents, it leaves one for a field that it finds empty, unless MongoDB's
  optimiser would surely have left that field out before.
- The branches of a `$facet` keep their results' holes, if a later stage could fill one.

As before, a run's last stage takes the holes out, and a run is never divided between processes.

**`$group` has no one right answer.** MongoDB 6.0.5, with its default settings, ran `$unset: "size.width"`, `$group: {_id: "$_id", size: {$first: "$size"}}` and
`$set: {"size.width": 5}`. The same two documents came out as `{width, height}` when 100 documents were grouped, and as `{height, width}` when 1,500 of 100 KB were,
since the group then spills. Its manual, under "Field Order in Queries", says not to rely on the order. Waybill always gives the second, and the script now takes
either [for that case](../../reviews/changed-tests.md). A sharded MongoDB was not tried; it sends a group's state and a joined document as BSON, which has no holes.

**Tests.** 25 cases of `crates/document/tests/golden/found.jsonl`, recorded from MongoDB, and `test_an_error_shows_no_removed_field`.

28,000 random aggregations and updates that remove, copy, compare, measure and set fields ran on MongoDB, and on two groups. About 485 differed before. Two do now, and
MongoDB agrees with both once its optimiser cannot leave a field out. Earlier batches also met [the holes that MongoDB leaves in arrays](../../../docs/reference/query-language.md#what-differs).

**Cost.** In a run of stages that keep holes, and in an expression with `$setField`, a document that goes to an operator which is no carrier is copied once more. No expression is
evaluated twice any longer. More pipelines have a run that ends on the router, and so begins there: those that set a field within a `$facet`'s results, or use `$setField` in a
`$group`, after a stage that may remove one. Not measured.

## Independent check

No hole was seen to reach a reply, a stored document, a key or a size. Every carrier was read, and every use of a scope's root. About 14,000 new random commands, which hand holes to all the carriers, ran on MongoDB and in two
layouts: updates, `$facet`, `$group`, joins, `$out` and `$merge`. A sort and a group of 130 MB with holes spilled, and gave the right answers.

The ordinary comparison found one place that was still forgotten: `$unwind` removes an empty array that it preserves, and `includeArrayIndex` may set that very field. It now keeps the place
within the stage (the three cases of `includeArrayIndex` that follow those 25).
