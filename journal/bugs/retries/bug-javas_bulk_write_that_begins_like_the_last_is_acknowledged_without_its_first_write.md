# Java's bulk write that began like the last was acknowledged without its first write

*2027-01-10 · retries · fixed*

**Found by** the independent check of retries' fixes, 2027-01-10.

**How it showed.** Each call added one to a total and inserted up to three pallets. After a router had hung and been killed, at least 133 of 12,156 acknowledged calls were missing from the total.

**Cause.** The driver [sent a new call under a used number](bug-java_bulk_write_is_acknowledged_and_lost_after_a_short_outage.md). If two writes differed in length, the claim compared only their first statements, since a driver may cut a retry elsewhere.
The old receipt then answered the increment, and the pallets ran in groups that had no receipt at their places.

**Fix.** A driver cuts a write only to fill a message of 48 MB, so two true copies always share their first 8 MiB. [Every statement's digest](../../decisions/write-digests.md) now covers the statements that begin within those, which is the whole of most writes.
So the claim refuses the new call, and so does any receipt that it meets. It costs a multiplication for each statement, and no bytes. A hand-made retry of a small write with statements added or left out now gets `OutcomeUnknown`.

**What would not do.** A stricter claim alone. It gives up after half a second, and one that goes with its write has no digest.

**Tests.** [The script](../../../tests/bugs/retries/javas_bulk_write_that_begins_like_the_last_is_acknowledged_without_its_first_write.py), and `test_a_write_that_only_begins_like_the_last_is_refused` in `tests/test_reused_numbers.py`. Two tests there that cut a small write elsewhere now cut a large one.
