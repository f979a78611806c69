# A failed write is called committed after a drop (open)

**How it shows.** A retryable update fails, and changes nothing. Its collection is dropped, and a retry gets the same error. `transactionStatus` then says `committed`, where it would have said `aborted`.
The replies and the data are right, and the status never changes. [The script](../tests/bugs/failed_write_is_called_committed_after_a_drop.py) is the test, and is expected to fail.

**Cause.** The retry leaves a miss in every group. The error outranks those, but each group has already counted its miss as a statement that was applied.

**What was considered.** No fix has been written.

- A miss could first ask the name's old groups for a receipt, as a refusal does. That mends the script's case, but not a paused miss that is stored after another copy has failed in a new collection.
- A miss could count for nothing. Then a write that succeeded and matched nothing would be `aborted`, and asking would refuse its retry.
- A miss could count only once a second request confirms it, after the ranks are known. That would close it, but a copy that finds the miss in a real collection would have to confirm it too.
