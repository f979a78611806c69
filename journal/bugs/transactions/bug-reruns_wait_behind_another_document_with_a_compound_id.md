# Reruns waited behind another document's, if `_id`s were documents

*2027-01-10 · transactions · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** While a client stalled with one item locked, a rerun on another item waited 21 s at the gate.

**Cause.** The router names a busy document by a hash of its filter's values, and skipped all but integers, strings, ObjectIds and binaries. So all documents with such `_id`s shared one lane.

**Fix.** Embedded documents, dates, doubles, decimals and the operand of `$eq` count too. The script's slowest transaction then took 1.3 s, at a load of 80. It costs a longer hash, of 1 KiB at most.
Filters that name a document only under `$and` or `$in`, and inserts, are still one document for each collection and group.

**Test.** `transactions_that_wait_for_locks_keep_their_places_and_hold_up_no_plain_write`, in `crates/router/tests/router/open_bound.rs`. The bound uses the same names, so that fails without this.
