# A global index lost a keeper's entries for good

*2027-01-05 · indexes · fixed*

**How it showed.** After a loss was accepted, queries by a global index missed documents in groups that had lost nothing, and went on missing them. [Random runs](../../reviews/fourth-hunt.md) met it three times.

**Cause.** A generation whose keeper is lost is retired before the successor is listed, unless a move has the turn or the collection is being renamed. Then it is retired while the successor joins. Queries do not believe the successor meanwhile.
But a new generation with other keepers was filled by copying the old one's entries, and that did believe it.

**Fix.** Both ask through `ask_keeper` (`router/src/routing/ask.rs`). If a successor cannot say, the new generation is filled from the documents.

**Test.** `a_global_index_is_not_copied_from_a_successor_that_is_joining` in `crates/router/tests/router/foundings.rs` missed a document before.

**Cost.** None without a loss. An index that was spoilt in this way is mended only by building it again.

## Independent check

It held. Its test fails without it. The scripts about losses in `tests/bugs` give the same verdicts as before on real processes.

**Read:** queries ask exactly as before. With no successor, so does a fill. One that gives up copying goes on from the documents, so it does not wait for the successor to join.
**Not staged:** a loss in the middle of a copy of several pages.
