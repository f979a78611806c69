# A `create`, or the `drop` of a view, could run twice

*2027-01-05 · retries · fixed*

**How it showed.** Found by reading. A router was paused just after its write to the catalog. If others then dropped the new
collection it was created again, and if they defined the view again it was dropped again.

**Cause.** Both went round their loop once more after a write that had succeeded, and acted on what they found.

**Fix.** Each returns as soon as its write has succeeded.

**Test.** `a_collection_that_others_have_dropped_is_not_created_again` and
`a_view_that_others_have_made_again_is_not_dropped_again`, in `crates/router/tests/router/changes.rs`.

**Cost.** None.

**Independent check.** The pause was only read, and the fix found sound. Staged, 25 times: six different views of one name were
created at once through two routers. One succeeded and was the one kept, and six drops at once removed it.

**A second independent check.** In [a randomised test](../../reviews/third-hunt-ddl.md) with paused routers and late copies of requests, one order explained every creation and drop.
A read of a view [could use an earlier definition](../catalog/bug-view-read-by-an-earlier-definition.md), which is mended.
