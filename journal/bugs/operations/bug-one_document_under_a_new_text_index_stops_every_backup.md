# One document under a new text index stopped every backup

*2027-01-09 · operations · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. No release had it.

**How it showed.** After an insert of `{note: {language: "pl"}}` under a text index on `note`, every backup exited 1, and no archived time could be restored.

**Cause.** A new text index has keys of version 2, which ignore that language. The version is never listed, so a backup's rehearsal judged by version 1, though a restore builds version 2.

**Fix.** The router and the rehearsal both ask `with_latest_keys`. No cost. A cluster that has not been finalised builds version 1, and so refuses such a document while it loads.

**Test.** `test_a_language_that_a_text_index_does_not_read_is_restored`.
