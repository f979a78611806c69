# A transaction saw a later write without one that came through a fast router

*2027-01-05 · clocks · fixed*

**How it showed.** One router's clock was 50 ms ahead, in a cluster of five groups. A driver wrote through it, and then another wrote elsewhere
through the other router. 184 of 200 transactions that began after both saw only the second. An independent check found it.

**Cause.** Routers [kept up with primaries' clocks](../transactions/bug-transaction_sees_later_write_without_earlier.md), but not with each other's. A write
is dated no earlier than its router's time.

**Fix.** A router's ping carries its wall clock, and it pings at once when that jumps ahead. A primary reports the fastest of those and its
own (`node/src/fastest_router.rs`). Each router gives only its own clock, so a lead still ends with the clock that had it. This rests on
two messages' delay, so it is not a proof.

**Test.** `so_it_does_if_the_earlier_came_through_a_fast_router`, in `crates/sim/src/fast_clock.rs`. It fails without the fix.

**Cost.** Protocol: `Ping` has the wall clock. A node reads its clocks twice in each turn. Speed was not measured.

**Independent check.** The check that followed [broke this kind of fix](bug-clock_jump_behind_a_cut_hides_a_write.md) with a clock that jumps behind a new cut. No answer rests on it now: the roll call covers every acknowledged
write, whichever clock dated it, and was attacked in its turn.
