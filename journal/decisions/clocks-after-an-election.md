# Routers' clocks run at half speed after a jump

*2027-01-04 · transactions · current*

**Problem.** A new primary starts its clock at its predecessor's ceiling, up to half a second ahead of the wall clock,
and gossip takes the whole cluster there. Hybrid clocks then stand all but still until the wall clock catches up. A
router that had heard less than another took snapshots beneath writes acknowledged tenths of a second earlier. The
promises allow that, for a driver that has not seen those writes; but it surprised our own failover test, twice, and
would surprise an application.

**Options.**

1. *Wait out the ceiling before serving.* A 5 ms handover would take 500.
2. *Ask every group for its clock when a transaction starts.* A round trip to sixty groups for each move.
3. *Move the snapshot forward on meeting a newer version.* It cannot be told from a write made after the transaction
   began, which must stay invisible.
4. *Keep the clock moving.* At full speed the cluster would never rejoin the wall clock, and each election would add to
   its lead. At half speed it rejoins after a second.

**Chosen: 4.** A new primary announces its clock to every router, and each runs on from there by its own monotonic
time, so they agree to within half the delay of a message. (At first only routers coasted, and the test still failed: a
router that had just restarted set out from a group's stale clock. Primaries now coast too, in what they announce.)
Safety does not rest on it. The failover test is back as
it was first written.
