# One insert logged its collection's definition 63 times

*2027-01-05 · indexes · fixed*

**How it showed.** A 1 KB insert that put the first array in each of 63 indexes staged 390 MB, and its primary was deposed.

**Cause.** The indexes' states were in the definition's row, which may take 6 MiB. So was each step of a build.

**Fix.** Each index's state has a row of its own.

**Test.** `a_change_to_an_indexs_state_does_not_log_the_definition_and_outlasts_an_election` in
`crates/shard/tests/shard/definitions.rs`.

**Cost.** The stored format changes. A new primary reads one more row for each index.

**Independent check.** Staged, with a 6 MiB definition: 63 indexes were built over 3,000 documents, and then given their first
arrays by a transaction and by `updateMany`. No member passed 220 MiB, and there was no election. After a failover all 63 still
answered as multikey. So did one that was dropped and made again, and `validate` found nothing.
