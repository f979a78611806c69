# Streams showed indexes that nobody made

*2027-01-09 · queries · fixed*

Found by the independent check of streams, 2027-01-09.

**How it showed.** A capped collection gave `createIndexes` for `$natural`, a time series for `$time`, and a collation for `_id_`. Other indexes showed stored options that `listIndexes` hides.

**Cause.** Events were made of every stored index.

**Fix.** They now go by the same two functions as `listIndexes` (`catalog/outline.rs`). A hidden index keeps its place among its row's events, or a token of 0.3.0's would skip the event after it.

**Test.** `test_events_show_only_the_indexes_that_are_listed_and_as_they_are` in `tests/test_change_streams.py`.
