# Prepared transactions deposed every successor

*2027-01-05 · limits · fixed*

**How it showed.** A primary crashed while it held 3,000 prepared transactions of 800 inserts each. Its group then elected one primary
after another, and none served.

**Cause.** A new primary loaded every prepare record, read each document, and took each lock in one stretch, which outlasted the election
timeout. Nothing bounded what a group held prepared. As had been suspected, it also read those documents on its own thread, so a cold disk
could do the same with small transactions.

**Fix.** `Successor` does that work a turn at a time, within a record too, while the member goes on sending heartbeats. It has the documents
and sessions fetched by other threads, and reads nothing for an insert. Counting a member's prepared transactions, for its status, no
longer decodes their writes.

Each prepare has a weight in rows, which its record keeps (`burden.rs`). A group holds up to 500,000 rows of ordinary transactions, which
is 14,706 that each update four 1 KB documents, and as much again of large ones, so that those cannot crowd the rest out. Past that a vote
waits, for as long as the others are being decided. Once they have stood still for 5 s it is refused, and the client gets a
`TransientTransactionError`. So does one that other groups have held prepared for a second, since they then have it settled.
With a store in memory, on a busy machine, either class at its limit took 0.3 to 0.7 s to take over and
0.3 to 1.3 s to write, and no turn took more than 85 ms.

**Tests.** `a_successor_takes_over_a_turns_worth_of_locks_at_a_time`, `a_vote_waits_for_room_while_those_that_fill_it_are_being_decided`,
`a_group_refuses_to_prepare_more_than_a_successor_could_take_over_and_large_ones_leave_room_for_the_rest` and
`there_is_room_for_ten_thousand_transactions_that_each_change_four_documents`, in `crates/shard/tests/shard/prepared.rs`, and
`a_successor_takes_over_prepared_writes_without_waiting_for_their_documents` in `prefetch.rs`. The `prepared-failover` drill stages it at full size.

**Cost.** The prepare record's format changed. A commit can wait, or be refused, while its group is at the limit: of the 3,000 above, about 400 are
prepared at once. The effect on throughput was not measured.

**An independent check** tried 900 seeds with room for only 30 or 40 rows, which passed, and saw the test of waiting for room fail once the wait
was taken out. It lost each successor after one turn of an inherited commit. Cycles of waiting between groups were read, and not staged on purpose. It found nothing.
