# Writes that waited for a lock filled a primary

*2027-01-09 · limits · fixed*

**Found by** the independent check of overload, 2027-01-09.

**How it showed.** While a transaction held a document, 600 clients each sent an update of it with 4 MB of data. The primary grew to 2.5 GiB. [The script](../../../tests/bugs/limits/writes_that_wait_for_a_lock_fill_a_primary.py) shows it.

**Cause.** Admission counted parked requests, and not their bytes. Such a write has staged nothing, so the overlay's limit missed it too.

**Fix.** Every parked request counts by its encoded size. Past 128 MiB, one that would begin to wait for a lock is answered `Overloaded`, and its router sends it again for 30 s. Past 256 MiB so is any read or write.
Requests up to 1 KiB are exempt, since their number is bounded. One limit at the door would have been simpler, but would shut out the lock's holder and every other large write.

**Cost.** A request that is turned away has no place in the queue, and crosses its link again up to five times a second.

**Test.** `writes_that_wait_for_a_lock_are_bounded_by_their_bytes_and_others_go_on`, in the shard's tests.
