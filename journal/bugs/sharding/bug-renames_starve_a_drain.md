# Renames kept a drain from ending

*2027-01-05 · sharding · fixed*

**How it showed.** A group was never removed while one of its collections was renamed to and fro without pause.

**Cause.** A rename calls off its collection's moves, and the next began from nothing.

**Fix.** The entry counts the renames that have met a drain. The first waits for nothing. Each later one first leaves the drain twice as long as the last did,
from a tenth of a second, and goes on as soon as the collection has left or the balancer is stopped (`router/src/ddl/rename.rs`).

**Test.** `a_drain_ends_beside_a_collection_that_is_renamed_without_pause`, in `crates/router/tests/router/changes.rs`. It fails without the fix.

**Cost.** A new field in the catalog's entry, and one more read of the catalog for each rename. During a drain, a collection that is renamed again and again may
wait until it has moved.

**Independent check.** By reading. The wait stores nothing. It has no bound but the drain's end, though: while a drain is stuck for some other reason, the tenth rename of a
collection waits 51 s, and the twentieth over 14 hours. `balancerStop` ends the wait.

So a rename now waits for 30 s at most, and is then refused with `ConflictingOperationInProgress`, having changed nothing and left the move alone. The test is
`a_rename_does_not_wait_for_ever_for_a_drain_that_is_stuck`, which fails without it.

A later hunt found two faults in that wait. It evicted a target that an open transaction was making, and so aborted that, though the rename was then refused. And the count outlived its drain, so the first rename
during the next could be refused at once. A rename that waits now only asks about its target, and the count names its group, which changes the entry's field.
The test is `a_rename_that_waits_for_a_drain_leaves_its_target_alone_and_the_next_drain_starts_afresh`.
An independent check read that. A target that is still provisional gets past the check only in a rename that waits, which checks again, after evicting it, before it begins.

The count still outlived a drain that was stopped, if the next was of the same group. Stopping a drain now clears it, for one more pass over the catalog. `so_does_the_next_drain_of_the_same_group` fails without that.
An independent check saw it fail so, and read the change. A collection that is being renamed just then keeps its count, as do all if the router dies before its pass and the command is not repeated. That only makes a later rename wait sooner.
