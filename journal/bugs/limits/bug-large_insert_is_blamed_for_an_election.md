# A large insert was blamed for an election

*2027-01-09 · limits · fixed*

**Found by** the independent check of overload, 2027-01-09.

**How it showed.** An insert of 16 MiB was waiting for its backups when the primary was killed. It failed with `RequestStoppedPrimary`, which drivers do not retry. [The script](../../../tests/bugs/limits/large_insert_is_blamed_for_an_election.py) shows it.

**Cause.** The watchdog suspects any job of 200 ms, and never took that back.

**Fix.** Once the job has ended and the node's thread has turned again, it tells the routers that the request is acquitted. It does not if the node fell silent meanwhile for long enough that an election may have begun.

**Cost.** A new message, behind the gate `ACQUITTALS`. Until an upgrade is finalised, suspicion stands as before.

**Test.** `test_a_request_that_its_primary_got_over_is_carried_through_a_later_election`.

**That was not enough.** At a load of 20 to 40 the script still blamed five inserts of eight. Traced: an insert was named about 0.9 s after it was sent, and acquitted 0.2 s later. On a busier machine the kill falls between the two.

**Second fix.** A primary's slow work is still noted at 200 ms, but routers are told only once the watchdog has stopped speaking for that primary for a fifth of an election timeout, or it crashes.
Work that fills memory, and reads on backups, are named at once as before. This needs no gate.
With the primary killed just after the note, 6 inserts of 6 were blamed before, and none of 6 after.

**What remains.** A request that has added 128 MiB is blamed for any kill before it ends, since the kernel's kill for memory looks the same.

**Test.** `test_so_is_one_that_its_primary_was_getting_on_with_when_it_was_killed`.
