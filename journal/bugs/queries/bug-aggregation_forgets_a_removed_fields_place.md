# An aggregation put a removed field last

*2027-01-05 · queries · fixed*

**How it showed.** `$unset` and then `$set` of one field gave another order of fields than MongoDB's. `$out` and `$merge` store that
order, and equality of documents heeds it.

**Cause.** MongoDB keeps a hole where a field was. Each stage here gave plain BSON to the next.

**Fix.** When a pipeline is parsed, each run of stages from one that may leave a hole to one that may fill it is marked
(`document/src/pipeline/holes.rs`). Those pass holes on, `$facet`'s branches included, and the last takes them out. A run is never
divided between a group and a router, and no expression or filter sees a hole.

**Tests.** Cases in `crates/document/tests/golden/found.jsonl` and `tests/differential/cases/found.jsonl`. The comparison with MongoDB no longer
excuses the order of fields.

**Cost.** Only for such a run: each stage copies its document once more, and a run that ends on the router begins there. Not measured.

**What is left.** Of 8,000 random pipelines that were made to remove and set fields, 27 still differed from MongoDB 6.0.5. In seven, MongoDB had
left out a field that no stage needed, which moves it. In the rest an expression had copied a document, or a bare inclusion had found a field empty:
[that has since been mended in part](bug-copied_document_forgets_a_removed_fields_place.md).

**Seeds 7001 to 7016 of the comparison**, 16,000 cases, do not give the same cases from run to run. The last run left 7 unexcused, all of kinds that
[what differs](../../../docs/reference/query-language.md#what-differs) or the list of what is missing admits to: four `$dateFromString` refused with 238, an expression with two faults, one with a null
and a fault, and a `$sum` of 1e-7, 1 and -1, which here is exact.

**Independent check.** It ran random pipelines on this build and on 8d0580a, and compared all but the order of fields. That found a new bug: a `$lookup` of a
lone document put its `localField`, holes and all, into a filter, which the group could not decode (900010). It now reads the document without them
(`test_a_join_on_a_document_that_has_lost_a_field`).
After that, 20,000 more pipelines all agreed.
