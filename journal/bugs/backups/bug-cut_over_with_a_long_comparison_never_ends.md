# A cut-over with a long comparison never ended

*2027-01-09 · backups · fixed*

Found by the independent check of streams, 2027-01-09.

If comparing took longer than the source keeps an idle cursor, the stream was lost, and the run began again for ever.

**Fix.** [The new cut-over](bug-cut_over_empties_a_collection_and_says_done.md) reads the stream throughout. Opening it again afterwards would have
failed once a comparison outlasted the source's history.

**Test.** `test_the_sources_changes_are_read_throughout_the_comparison` in `tests/test_migrate.py`.
