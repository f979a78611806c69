# A stale route waited for the group that a range had left

*2027-01-05 · sharding · fixed*

**How it showed.** A range moved from `g0` to `g1`, and `g0` lost its primary. A router that had not been to either since the move waited for that election, with
reads, writes and transactions alike. So did a read of a collection that had been dropped. The guarantees did not list it.

**Cause.** Only the group that a route led to could say that the route was stale.

**Fix.** When a request's group has no primary, its worker asks the catalog for a later entry, at most twice a second for each collection (`router/src/routing/overtaken.rs`). If that shows that the group has
since handed a range over, the router answers in its place. The group holds a later version for good, so its next primary would say the same, and no copy of the write can still run there. One that ran before
the handover finds its receipt, as after any lost reply. A transaction is aborted with `WriteConflict` instead, since the group would repeat a reply that it had given.

**Tests.** In `router/copies.rs`, `a_stale_route_does_not_wait_for_the_group_that_a_range_has_left`, which fails without the fix, and the three after it.

**Cost.** Such a request still waits until the router has noticed the outage, under a second. A transaction may be run once more, even if its own range has stayed. During an election the catalog gets a few
more reads, which return nothing unless an entry has changed. Not measured.

**Under load.** On real processes, 32 clients appended to lists, by plain and retryable writes, `updateMany` and transactions, while 28 ranges moved and each donor then lost its majority. All 58,921 appends
were applied once, no read was stale, and no client saw an error. That run was no independent check.

**Independent check.** A group checks a write's route before its receipts, so the router's answer is the one that the group would give. By reading: a foreseen handover, a trimmed record of moves, a cursor's later pages, a backup's reads of a dropped collection,
a successor, and callers that outlive a `WriteConflict`. Requests to a global index's keepers are never answered so. `router/in_flight.rs` holds up six kinds of write, or their replies, across moves, moves back, renames and replacements, with
the group silent and a late copy to follow. Each applies once. That test found [an older bug](../retries/bug-plain-write-applies-twice-across-sharding.md), which is mended. Vouching was only read.
