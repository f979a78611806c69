# Two tests of sizes failed by chance

*2027-01-09 · storage · fixed*

**Found by** runs of the tests, 2027-01-09: each failed once.

**How it showed.** `sizeOnDisk` was over ten times a collection's data, and `storageSize` 24 times.

**Cause.** RocksDB estimates a range of its memtable by the mean of all the rows there. The tests shared a cluster with whichever files had run before them.
In 30 tries on a quiet cluster the ratio was 1.2 to 2.6. After five documents of 4 MB in another collection it was 12 to 24.

**Fix.** The two tests have clusters of their own, and keep their bounds. The manual already calls these sizes estimates.

**Tests.** `test_figures_are_real` and `test_a_large_collections_figures_are_right_too`.
