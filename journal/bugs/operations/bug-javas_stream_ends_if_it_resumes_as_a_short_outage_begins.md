# Java's stream ended if it resumed as a short outage began

*2027-01-10 · operations · fixed*

**Found by** the independent check of clients, 2027-01-10.

**How it showed.** 10 to 13 of 20 streams ended.

**Cause.** A router that was cut off refused the stream's one attempt to resume, though no other could serve.

**Fix.** It went with [sending drivers away only if it helps](../../decisions/leaving-drivers-their-pools.md). Which part of that ended it was not traced.

**Test.** `tests/test_drivers_writes.py` and `tests/test_cut_off_streams.py` guard that change. See also [the script](../../../tests/bugs/operations/javas_stream_ends_if_it_resumes_as_a_short_outage_begins.py).
