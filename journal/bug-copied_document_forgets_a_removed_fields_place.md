# A copied document forgot a removed field's place

Fixed in part. The script stays open.

**How it showed.** `$unset`, `$replaceWith: "$$ROOT"` and then `$set` of the same field put it last, in an aggregation or an update. MongoDB returns it to
its old place. Equality and `$group` heed that order.

**Cause.** [Stages kept a hole where a field was](bug-aggregation_forgets_a_removed_fields_place.md), but expressions read the document without them.

**What MongoDB does.** Its manual, under "Field Order in Queries", says that `$project`, `$addFields`, `$set` and `$unset` may reorder fields, in
intermediate and final results, and that the order should not be relied on. The script's first three cases, on one 6.0.5 server:

| Case | Either engine, optimiser on or off | Is it stable? |
|---|---|---|
| `$replaceWith` | old place | In all that was tried. |
| `$group` | old place | No. Once the group spills (`internalDocumentSourceGroupMaxMemoryBytes: 1`), the field goes last, as here. |
| an inclusion | old place | No. It goes last, as here, if the first stage is dropped or does not read `$c`, though its result is never used. |

A sharded MongoDB was not tried.

**Fix.** In a run of stages that keep holes, `Expression::evaluate_with_holes` first finds the true value as before, from the document without holes.
If that is a document or an array, and could have holes, it evaluates again with them. The second result is used only if, less its holes, it is the first
byte for byte. So an operator that mistakes a hole can cost a field its place, but cannot change a value. `holes.rs` now finds runs from the end backwards,
following a hole from one name to another. As before, a run's last stage takes the holes out.

**Tests.** The last seven cases of `crates/document/tests/golden/found.jsonl`, and an update in `tests/differential/cases/found.jsonl`. Five of the seven
fail without the fix; two guard against believing the second result.

15,000 random aggregations and updates that remove, copy and set fields ran on MongoDB, and on two groups before and after the fix. 1,693 differed before, and 340 after.
None agreed before and differed after. In two, more than the order changed: a later `$group` now tells the same keys apart as MongoDB does.
Of the 102 that were sorted by kind, 101 differ only in order. In the other, MongoDB's optimiser moves a `$match` wrongly. Another 10,000 handed holes to operators drawn
from the comparison's whole table; none changed a value or an error.

**Cost.** In such a run, and in an update of several stages, an expression that gives a document or an array may be evaluated twice. The second time may take
about twice the work of the first, from the same budget, so one that used a third of the budget may now be refused. More pipelines have such runs, since
`$replaceWith` no longer ends one. Not measured.

**What is left.** The script has a case for each.

- `$group`, and the inclusion that finds a field empty. MongoDB gives both orders, so there is no one answer to match. Holes in a group's state would
  also have to cross the network, or else the grouping must leave the groups for the router.
- `$setField` of a removed field, and a copy whose expression also compares or measures a document with holes. The second result then differs from the
  first, so it cannot be checked. That needs every operator to pass over holes, and one that did not would give a wrong value in place of a wrong order.
- Holes in `$facet`'s results, and within a document that a `$project` includes. Not attempted.

**Independent check.** Read for a hole that outlives its run, in a branch of `$facet` too; none was found, and nothing was staged. An error in the second evaluation leaves the first
result. A panic there would fail its request, though none is known, and so does spending the whole budget, as the cost says.
