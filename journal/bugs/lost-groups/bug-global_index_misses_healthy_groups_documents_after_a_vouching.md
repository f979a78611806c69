# A global index missed healthy groups' documents after a vouching

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. Queries missed 42 of 239 documents.

**Cause.** Each entry is in one index shard, which had forgotten it.

**Fix.** Its generations are retired before it serves, and built again. See [the reconciliation](../../decisions/reconciling-after-a-vouching.md), which has the costs and what failed.

**Tests.** `tests/bugs/global_index_misses_healthy_groups_documents_after_a_vouching.py`, and `a_global_index_finds_documents_whose_entries_were_given_up` in `crates/router/tests/router/vouching.rs`.
