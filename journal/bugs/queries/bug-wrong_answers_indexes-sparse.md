# A sparse index missed documents with arrays

*2027-01-05 · queries · fixed*

**How it showed.** `{"stops.site": null, "stops.due": {$lte: 5}}` missed a document in which one stop had a site and
another had neither field. So did `updateMany` and `deleteMany`.

**Cause.** One condition showed that the document was in the index, and the scan took its ranges from another, on null,
whose key a sparse index leaves out.

**Fix.** A sparse multikey index is not chosen if its scan would include the key of an item that has none of the fields.

**Test.** `a_sparse_index_is_not_searched_for_the_items_that_it_leaves_out` (document), and cases in
`tests/differential/cases/found.jsonl`.

**Cost.** Such queries use another index, or none.

**An independent check** tried 3,000 random filters over sparse multikey indexes, against MongoDB 6.0.5 without them.
All agreed.
