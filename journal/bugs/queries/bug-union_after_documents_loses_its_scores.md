# A union after `$documents`, within another union, loses its scores

*2027-01-09 · queries · open*

**Found by** the independent check of the fixes to queries, 2027-01-09.

**How it showed.** A search in a union that follows $documents, within another union, has no scores. MongoDB gives them.

**Cause.** `Pipeline::on_collection` drops `kept` when it returns for given documents.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/union_after_documents_loses_its_scores.py), as an expected failure.
