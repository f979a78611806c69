# Failed multi-updates filled a router

*2027-01-05 · limits · fixed*

**How it showed.** One 100 KB batch of updates, each of which failed and quoted a large document, took a router to 1.3 GB.

**Cause.** A group bounds the errors of one request, but each statement with `multi` is a request of its own. The router kept every
error whole until the batch ended.

**Fix.** Messages are [cut where they are made](bug-aborted_transactions_keep_huge_errors.md). That leaves 100,000 messages, their
details (a duplicate key may be megabytes) and upserted `_id`s that a pipeline computes. So a command counts all that it keeps, across
the runs of a `bulkWrite` too (`router/src/write/haul.rs`). Past 16 MiB, errors keep only their codes. Past 64 MiB of `_id`s, which no
reply could carry, the command fails and says that it stopped part of the way.

**Test.** `test_a_batchs_errors_are_bounded_though_each_statement_goes_alone` and
`test_a_batch_stops_before_its_upserted_ids_fill_a_router` in `tests/test_limits.py`.

**Cost.** A `bulkWrite` with over 16 MiB of errors gives the later ones without messages.

## Independent check

The script passes, and both tests fail at 8d0580a. By reading, every outcome passes through `Batch::record`, a `let` that each statement uses is
bounded for the whole batch, and the cursor over a `bulkWrite`'s results is counted in its user's memory. No way round was found.
