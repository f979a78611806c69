# A snapshot from before a loss missed a new collection

*2027-01-09 · lost-groups · fixed*

**Found** by the independent check of the fixes to statuses, 2027-01-09. A transaction made a collection, whose group was lost moments later. An earlier snapshot saw the transaction's other half, and an empty collection.

**Cause.** A regression of d0f31052. The entry was still provisional, the empty successor called it unused, and so no read was sent whose time would have been checked.

**Fix.** `Operation::is_unmade`, which reads and writes both pass, calls `check_listed_at`. It costs a read of the catalog, only for a snapshot from before a loss.

**Test.** `tests/bugs/snapshot_from_before_a_loss_misses_a_new_collection.py`.
