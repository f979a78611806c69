# Half of a transaction committed, once the group that had dropped it was lost

*2027-01-05 · lost-groups · fixed*

**How it showed.** A transaction was prepared in one group. A move aborted it in another, which then lost all its disks. Once that loss was accepted, the transaction
committed in the first group, and the range that had moved lacked its write.

**Cause.** The groups that are left [commit what all of them have prepared](bug-lost_group_aborts_an_acknowledged_transaction.md), in case it was acknowledged. That is harmless
if the rest went with the disks, but not if its keys had moved. The donor need not even know what it dropped, since an election takes open transactions with it.

**Fix.** The donor says what it still has.

- A parcel that empties the backlog carries a *muster*: the attempts that the donor has open, prepared, or committed and not yet forgotten (`protocol/src/muster.rs`).
  If an attempt that may have written to the range aborts after that, another muster must be stored before the handover. The recipient keeps the latest, and passes it on in its own moves.
- Each prepare records a *foothold* in every other group that was written to: that group's term and clock at the first reply.
- Accepting a loss fetches the lost group's latest muster from the others. A prepared transaction that had a foothold before it, and is not in it, aborts.
  That is no guess: the lost group would have refused it. Nor can it have committed there and been forgotten, since that needs every group's decision.

**Tests.** `a_transaction_that_its_lost_group_had_dropped_before_a_move_commits_nowhere`, which fails without the fix, and
`an_acknowledged_transaction_commits_whenever_its_lost_group_gave_a_range_away`, both in `crates/router/tests/router/losses.rs`; and the script.

**Cost.** About 15 bytes in each seal and prepare for every other group. A handover takes one more parcel for each round in which such a transaction aborts,
and a muster is about 12 bytes for each attempt. Not measured. `Written`, `Seal`, `Offer`, `Parcel`, `WriteOff` and the prepare record have new fields,
and `FetchMuster` and the muster's row are new, which changes the format.

## Independent check

The first test fails if aborts do not outdate a muster. Read against failovers, deposed primaries, vouching and forgotten commits, nothing lets a muster miss an attempt that was acknowledged.

**Mended: aborts in other ranges held up a handover**, in any cluster. With a recipient 50 ms away, and 100 long transactions a second aborting in another range, a move took 24 s and paused the collection's writes for up to 1.8 s.
An abort no longer counts if all its locks in the collection are for edits outside the range, and are at most 16 (`note_abort` in `shard/src/moves/mod.rs`). `aborts_in_another_range_do_not_hold_up_a_handover` failed before.
Any other still costs a parcel, so a stream of long transactions that only lock or share documents, and then abort, can still slow a move.

**Mended: half of a transaction still committed**, if its write to the range was one that its router had deferred, and the donor had let the read's lock lapse. The move then neither waited for it nor aborted it, and the muster listed it.
A lapsed lock now holds its range as a live one does, so such a transaction can delay a move by two seconds and is then aborted. `a_transaction_whose_deferred_write_a_move_has_left_behind_commits_nowhere` failed before.

**A second check**, of those two mends, found nothing. Each one's test fails without it. They were read against twins, changes of a shard key, shares, pins and a lock that is taken again.
`a_transaction_that_one_of_two_moves_has_aborted_commits_nowhere` moves two ranges to two groups at once, and fails if no edit outdates a muster. No group was lost on real processes.

## Replaced

Musters and footholds went when [every commit across groups came to be ratified](../../decisions/ratify-every-commit.md). The tests above pass unchanged.
