# A transaction saw a later write without an earlier one

*2027-01-05 · transactions · fixed*

**How it showed.** One group's clocks were 50 ms ahead. One driver wrote there, and then another wrote elsewhere through another
router. A transaction that began after both nearly always saw only the second.

**Cause.** A snapshot is taken from the router's clock. That heard only of the times that the group had last used, and ran on from
them at half speed, so it trailed the times of the group's next writes.

**Fix.** A primary reports its wall clock in answer to each ping, and at once when it jumps ahead. A router runs on from the fastest
at full speed, for as long as it goes on hearing it (`router/src/runtime/clock.rs`). So it trails by one message's delay, whatever the
size of the error, and whichever groups the transaction reads, in any order. A write takes longer than that to be acknowledged.

**What remained**, until [the roll call](../clocks/bug-clock_jump_behind_a_cut_hides_a_write.md). This rests on that delay, so it is not a proof. A snapshot can still miss another driver's write if its router
hears from the fast primary more slowly than that write was replicated and answered.

Two ways to close that were worked through, and not built:

- *Treating a later version as uncertain*, if the group held it when the transaction began. A group cannot tell a request's delay from a
  clock's error, and a new primary cannot tell when it came to hold anything. So transactions that only read would be run again on a
  busy cluster with perfect clocks, and in every election.
- *Holding a write's reply* until every router has confirmed its time. Then one slow router would hold up every write.

**Test.** `a_transaction_that_begins_after_two_writes_sees_both`, in `crates/sim/src/fast_clock.rs`, with steady errors and jumps of up to
30 s. It fails without the fix, and also without only the report of a jump.

**Cost.** Protocol: `Leadership` has the wall clock. A primary's fast clock now pulls the cluster's time ahead even while it is idle, where
before it took a read or a write. Speed was not measured.

**An independent check** reran the script, which passed, and broke the fix in three ways on real processes. [A fast router](../clocks/bug-transaction_misses_a_write_through_a_fast_router.md)
and [a router that is cut off](bug-cut_off_router_sees_later_write_without_earlier.md) are mended. A jump behind a new cut was mended later.
