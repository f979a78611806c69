# The restore of a copy called a lost transaction committed

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check, 2027-01-09. None of its writes was back.

**Cause.** A restore of chosen collections stored all of the cluster's own outcomes as certain, counting on its still having their writes.

**Fix.** After any loss it stores them only as `spared`.

**Test.** [The script](../../../tests/bugs/lost-groups/restore_of_a_copy_calls_a_lost_transaction_committed.py).
