# A vouching left a unique index unenforced

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. Duplicates were acknowledged under a listed unique index.

**Cause.** The group built the index again, and failed. The catalog had it as ready, so nobody asked.

**Fix.** An index that the group has not built goes back to being built in the catalog, and a failure then drops it everywhere. See [the reconciliation](../../decisions/reconciling-after-a-vouching.md), which has the costs and what failed.

**Tests.** `tests/bugs/vouching_leaves_a_unique_index_unenforced.py`, and `a_unique_index_that_cannot_be_built_again_is_dropped` in `crates/router/tests/router/vouching.rs`.
