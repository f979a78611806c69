# A router that was cut off from a group saw a later write without an earlier one

*2027-01-05 · transactions · fixed*

**How it showed.** One group's clocks were 50 ms ahead, and one router could not reach it. Transactions began there after a write in that group
and a later one elsewhere. When the cut healed, 20 of 20 saw only the later. An independent check found it.

**Cause.** A router [keeps up](bug-transaction_sees_later_write_without_earlier.md) only with the clocks that it hears of.

**Fix.** A transaction notes the groups in which no primary was answering its router when it began, as none is just after a router starts.
Before it first reads or writes in one, it makes a fresh read there and moves its snapshot above that. If what it has been shown
no longer holds, it gets a write conflict. It never waits for a group that it does not touch.

**Test.** `a_snapshot_catches_up_with_a_group_that_its_router_was_not_hearing_from`, in `crates/router/tests/router/advances.rs`. It fails without the fix.

**Cost.** A transaction that begins during a group's election, and goes on to touch that group, takes one or two more round trips, and may have to
be run again even if it only reads. Not measured.

**What remained**, until [the roll call](../clocks/bug-clock_jump_behind_a_cut_hides_a_write.md) took this fix's place. A clock that jumps ahead, if word of it is lost or slow, in the second before the router finds that group silent:
`tests/bugs/clock_jump_behind_a_cut_hides_a_write.py` shows it. A link that is steadily slower than a write leaves a gap too, and a query that a global index
narrows asks only the groups that the index names. To close these, every transaction would have to learn what each group that it touches had acknowledged when it began. Two ways
were worked through, and not built:

- *Ask every group at the start*, beside the claim. That is a message to each group for each transaction, or for each round trip of each thread.
- *Say how long ago the transaction began*, with its first request to each group, and move the snapshot if the group had acknowledged a later write by then.
  That needs no more messages, and is the one to try. A request that is delayed for longer than the claim took would move a snapshot for nothing, and a
  prepared transaction's time is not known until it is decided.

**Independent check.** It broke this fix with that jump. The roll call that replaced it [has a check of its own](../clocks/bug-clock_jump_behind_a_cut_hides_a_write.md), and this page's script still passes.
