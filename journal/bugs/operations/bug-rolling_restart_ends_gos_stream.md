# A rolling restart ended Go's stream

*2027-01-10 · operations · fixed*

**Found by** the independent check of clients, 2027-01-10.

**How it showed.** Four of four streams ended, whose consumers took 0.2 s for an event.

**Cause.** A leaving router served a stream to the last. Once it had gone, the driver sent its next `getMore` to a paused pool, and did not resume.

**Fix.** It went with [sending drivers away only if it helps](../../decisions/leaving-drivers-their-pools.md). Which part of that ended it was not traced.

**Test.** `tests/test_drivers_writes.py` and `tests/test_cut_off_streams.py` guard that change. See also [the script](../../../tests/bugs/operations/rolling_restart_ends_gos_stream.py).
