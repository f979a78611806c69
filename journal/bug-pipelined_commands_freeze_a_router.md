# Pipelined commands froze a router

**How it showed.** 120 costly finds, sent at once in 22 KB, stopped every other client of a router's thread for 25 s.

**Cause.** Each command may work for one budget before it first waits. One that ended without waiting was followed at once by the next.

**Fix.** A connection that has another frame waiting pauses first, as a long query does between slices. It does so whatever the last
command seemed to cost, since decompressing a frame or hashing a password is not counted as work.

**Test.** `frames_that_come_together_take_turns_with_other_clients` (wire).

**Cost.** One turn of the event loop between commands that were sent without waiting. Drivers do that only for unacknowledged writes.
