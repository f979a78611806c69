# A quiet router left while streaming drivers still chose it

*2027-01-09 · operations · fixed*

**Found by** an independent check of clients, 2027-01-09. Release 0.3.0 had it too.

**How it showed.** An `updateMany` that was sent just as a quiet router exited lost its connection, and no driver repeats that.

**Cause.** The drain did not wait for a driver that streams, which sees the exit only afterwards.

**Fix.** It now waits, as for `quiet_router_refuses_a_driver_that_it_never_steered`.

**Test.** `a_driver_that_streams_is_steered_for_two_of_its_heartbeats` (wire), and the script.
