# A parcel of sessions deposed a primary

*2027-01-05 · limits · fixed*

**How it showed.** 200 sessions each had a receipt of 15 MiB in one group, and a later small write in another. A move of an empty range from the second to the first deposed the first's primary.
[The script](../../../tests/bugs/limits/parcel_of_sessions_deposes_a_primary.py) shows it.

**Cause.** The parcel was small, but the recipient read and stored again every session that it named, in one turn.

**Fix.** It adopts them in turns, as it does [a list of sessions](bug-long_batches_receipts_depose_a_primary.md). A parcel could already wait part way. It is counted only when all of it is stored, and each part can be repeated.

**Test.** `a_parcel_that_replaces_long_batches_receipts_takes_several_turns`, in `shard/effort.rs`, fails without it.

**Cost.** Such a parcel's documents are compared again at each turn. Ordinary sessions come to no effort, and take one turn as before. No format changes.

The script saw no election in its one run with the fix.

## Independent check

**Verdict: safe.** Its test fails without it, and the script saw no election with it.

- **A parcel that is half adopted.** `a_parcel_that_is_half_adopted_is_counted_once_and_never_stored_over_a_later_one` stages the next parcel too early, second copies, a failover, a new leg and a repeat after a later parcel.
- **By reading.** Every turn checks the leg and the count again, so nothing is stored over a later parcel. A document or muster that is there already is left alone. The place in the list belongs to one request, and is not stored.
  The router asks for no handover until the parcel is answered.
- **Forced to give way after every session,** since ordinary ones never do, the simulator passed 1,000 seeds and the router's tests passed but for one. `and_though_they_change_all_of_it_between_any_two_pauses`
  has 300 sessions and a recipient that runs 2 ms in 400, and its move did not end in time. So a move does pay for each turn, though only for sessions that are large and not cached. That test passes on the real code.
- Not tried: such sessions in a move under load on a cluster.
