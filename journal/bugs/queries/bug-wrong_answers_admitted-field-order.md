# A field that was removed and set again went last

*2027-01-05 · queries · fixed*

**How it showed.** An update of `$unset` and then `$set` stored the fields in another order than MongoDB, and equality
of documents heeds order.

**Cause.** MongoDB keeps a hole where a field was, and each stage here gave plain BSON to the next.

**Fix.** An update's stages keep a second copy with holes. An aggregation's did not at first.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** An update of several stages copies its document once more for each; not measured.

**An independent check** tried 1,100 random updates against MongoDB 6.0.5. A `$project` that includes fields left no
holes, which is mended (`test_a_field_that_an_updates_project_leaves_empty_keeps_its_place`). MongoDB also keeps holes
for an array's dropped items, and for some fields that never were there. The latter, and aggregations, were
[mended later](bug-aggregation_forgets_a_removed_fields_place.md).
