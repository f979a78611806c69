# A union after `$documents`, within another union, loses its scores

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09.

**How it showed.** A search in a union that follows $documents, within another union, has no scores. MongoDB gives them.

**Cause.** `Pipeline::on_collection` drops `kept` when it returns for given documents.

**Fix.** Stages on given documents are rewritten as those on a collection with no search are (`rewrite_unmeasured`).

**Test.** `test_a_union_after_documents_keeps_its_scores`.
