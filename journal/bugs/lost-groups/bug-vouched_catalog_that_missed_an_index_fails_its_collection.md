# A vouched catalog that had missed an index failed its collection

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. Every request got `InternalError`.

**Cause.** The groups held a later version than the catalog, and nothing adopted it.

**Fix.** The catalog takes the latest copy of the entry, by [the reconciliation](../../decisions/reconciling-after-a-vouching.md), which has the costs and what failed.

**Tests.** `tests/bugs/vouched_catalog_that_missed_an_index_fails_its_collection.py`, and `it_takes_back_an_index` in `crates/router/tests/router/vouching.rs`.
