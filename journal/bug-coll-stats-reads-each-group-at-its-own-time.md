# `collStats` read each group at its own time

**How it showed.** Found by reading, and staged in a test. While a change of shard key took a document to another group, a collection of three documents was said to have four.
Any transaction across groups could be half counted in this way.

**Cause.** The figures of a small collection came from `explain`, which lets each group pick its time.

**Fix.** The groups are probed for one fresh time, and all are read at that (`read_through`, in `router/src/inspect.rs`).

**Test.** `a_collections_figures_count_a_document_once_while_it_changes_groups`, in `crates/router/tests/router/snapshots.rs`. With `explain` in place of `read_through`, it fails.

**Cost.** One more round trip.

**What it does not cover.** The running tallies of a large collection have no past versions, so each group gives its own latest. And `dbStats` measures one collection after another.
Both are exact for all that ended before the command, but may count a part of a transaction that overlaps it.
