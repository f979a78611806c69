# `collStats` read each group at its own time

*2027-01-05 · queries · fixed*

**How it showed.** Found by reading, and staged in a test. While a change of shard key took a document to another group, a collection of three documents was said to have four.
Any transaction across groups could be half counted in this way.

**Cause.** The figures of a small collection came from `explain`, which lets each group pick its time.

**Fix.** The groups are probed for one fresh time, and all are read at that (`read_through`, in `router/src/inspect.rs`).

**Test.** `a_collections_figures_count_a_document_once_while_it_changes_groups`, in `crates/router/tests/router/snapshots.rs`. With `explain` in place of `read_through`, it fails.

**Cost.** One more round trip.

**Since replaced.** That left large collections and `dbStats`. [Their fix](bug-db_stats_counts_half_of_a_transaction.md) serves small collections too, so `read_through`
is gone, and the test is in `figures.rs`.

## Independent check

Read for what else could be torn. `collStats` took the indexes and ranges from one reading of the name and the documents from another, so a rename between them mixed two collections. Both are now of one time.
