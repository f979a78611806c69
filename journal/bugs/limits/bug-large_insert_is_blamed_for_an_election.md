# A large insert was blamed for an election

*2027-01-09 · limits · open*

**Found by** the independent check of overload, 2027-01-09.

**How it showed.** An insert of 16 MiB was waiting for its backups when the primary was killed. It failed with `RequestStoppedPrimary`, which drivers do not retry. [The script](../../../tests/bugs/large_insert_is_blamed_for_an_election.py) shows it.

**Cause.** The watchdog suspects any job of 200 ms, and never took that back.

**Fix.** Once the job has ended and the node's thread has turned again, it tells the routers that the request is acquitted. It does not if the node fell silent meanwhile for long enough that an election may have begun.

**Cost.** A new message, behind the gate `ACQUITTALS`. Until an upgrade is finalised, suspicion stands as before.

**Test.** `test_a_request_that_its_primary_got_over_is_carried_through_a_later_election`.

**Still open.** The script passed when the fix was made, but at a load of 20 to 40 it blamed five inserts of eight. Their work had probably not ended when the primary was killed, which was not traced.
