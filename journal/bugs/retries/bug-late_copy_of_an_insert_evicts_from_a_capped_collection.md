# A late copy of an insert evicted from a capped collection

*2027-01-09 · retries · fixed*

Found by the second independent check of the core, 2027-01-09. No release had it.

Updates had taken a collection past its cap. A copy of an old insert was answered from its receipt, and evicted 85 of 100 documents.

**Cause.** Every replayed insert trimmed the collection, in case an earlier primary had not finished.

**Fix.** It does so only if the collection is [listed as overfull](../limits/bug-timed_out_insert_leaves_a_capped_collection_past_its_cap.md). Until an upgrade is finalised that list is not stored,
so a replay still trims. It costs the read of one row.

**Test.** `a_late_copy_of_an_insert_evicts_nothing` in `crates/shard/tests/shard/capped.rs`.
