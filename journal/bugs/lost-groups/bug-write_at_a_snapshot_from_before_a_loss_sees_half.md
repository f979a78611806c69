# A write at a snapshot from before a loss sees half of a transaction

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** A transaction at a time from before a loss found a pallet in one group. Its `findAndModify` in the lost group's successor found no invoice, though the two had committed together.

**Cause.** Only a read checked that the group which answered had been listed at its time. A `find` that takes locks is sent as a write, and had the same gap.

**Fix.** `ask_write`, in `router/src/operation/ask.rs`, makes that check too, and the statement fails with `SnapshotUnavailable`. It costs nothing for a later snapshot.
The first version also failed a new transaction whose router had not yet heard of the loss, which two tests noticed. So a first statement that names no time is spared.

**Tests.** `no_statement_takes_a_successors_word_for_a_snapshot_from_before_the_loss`, in `crates/router/tests/router/witnesses.rs`. The simulator's `losses` catches it without `Rule::CheckWritesSnapshot`.
