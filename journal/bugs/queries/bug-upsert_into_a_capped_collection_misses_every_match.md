# An upsert into a capped collection missed every match

*2027-01-09 · queries · fixed*

Found by the second independent check of the core, 2027-01-09.

Among 60,000 documents, about one upsert in eight inserted, though some document matched at every moment.

**Cause.** Each slice of its long search read the latest versions, so a match could pass behind it.

**Fix.** It reads at the time when it began. Only what has been inserted since is read as it is now, so that it still meets a rival's document. If its match has changed by the end,
it searches again, as it did. It costs one more step.

**Test.** `an_upserts_long_search_misses_no_match_that_passes_behind_it` in `crates/shard/tests/shard/capped.rs`.
