# `collStats` read each group at its own time

**How it showed.** Found by reading, and staged in a test. While a change of shard key took a document to another group, a collection of three documents was said to have four.
Any transaction across groups could be half counted in this way.

**Cause.** The figures of a small collection came from `explain`, which lets each group pick its time.

**Fix.** The groups are probed for one fresh time, and all are read at that (`read_through`, in `router/src/inspect.rs`).

**Test.** `a_collections_figures_count_a_document_once_while_it_changes_groups`, in `crates/router/tests/router/snapshots.rs`. With `explain` in place of `read_through`, it fails.

**Cost.** One more round trip.

**Still open.** The running tallies of a large collection have no past versions, so each group gives its latest. And `dbStats` measures one collection after another.
Both may count a part of a transaction that overlaps the command: [a script](../tests/bugs/db_stats_counts_half_of_a_transaction.py) shows it. No fix has been built. One would
have a first round of tallies make each primary note its sizes' changes for a while, with their times. A second round would ask for the tallies at one time, and the
collections would be listed at that time too. A collection that is dropped, renamed or moved between the rounds must not make it start again, or a busy database could never be measured.
