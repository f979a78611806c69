# A rename during a drain destroyed its collection

*2027-01-05 · sharding · fixed*

**How it showed.** A `renameCollection` that called off one of the balancer's moves answered ok, and the collection could then not
be read. Its documents were deleted five minutes later.

**Cause.** The balancer noted why its move had failed in the source's entry, in the middle of the rename. The rename's
compare-and-set of that entry then failed, and the result was ignored. So the target was made ready, the source was restored, and
two names held one collection. The rename ran again, and dropped its target.

**Fix.** `finish_arrival` goes on until the source's entry is gone, whoever revises it, and only then makes the target ready. The
balancer writes its note only in a ready entry of the collection that it was moving. A rename no longer guesses whether to run
again: see [its outcome](../catalog/bug-rename_misjudges_its_own_outcome.md).

**Test.** `a_rename_that_calls_off_a_drain_leaves_one_name_whenever_the_move_fails`, in `crates/router/tests/router/changes.rs`,
lets the move fail at each step of the rename.

**Cost.** None.

**An independent check** read every write of an entry that the balancer and the moves make, and found none that gives a leaving
source a new version. It crossed renames with a move by hand in [the same search](../catalog/bug-rename_misjudges_its_own_outcome.md), and
found nothing. It staged no further drain.
