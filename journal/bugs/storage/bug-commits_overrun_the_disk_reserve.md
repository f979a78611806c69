# Commits used up the disk reserve, and then reads stopped

*2027-01-05 · storage · fixed*

**How it showed.** Ten open transactions of 30 MiB committed while the disks were just under their reserve. The first few took all of it on all three members. No ceiling could be logged after that, so no read was answered.

**The cause.** Only statements were refused. Nothing counted what a vote would need. Claims of IDs, and the refusals that a question about a status leaves, were let through without limit too.

**The fix.** Members now report their free bytes. A group's *room* is what the primary and its roomier backup have, less half the reserve, and less what was logged too recently to have been
measured (`Replica::room_bytes`). A vote is refused unless there is room for its writes, prepared and then committed, and for all that is prepared already (`crates/shard/src/reserve.rs`). With no
room, a group ignores claims, takes no seats or ledgers, and fails a question about a status if it would have to record the answer. Each of those already had to cope with a silent group.
Decisions, and the polls that settle a ballot, are never refused.

**Test.** `group/disk_trouble.rs` has one of the arithmetic, and `shard/reserve.rs` two of the rules.

**The cost.** A field in a heartbeat's reply. An open transaction may be aborted on a nearly full disk, and one whose statements fit but whose vote does not is run again until its driver gives up; with the usual reserve
that takes others being prepared or written at the time. If three of a session's seats are in groups with no room, it can start no transaction, even to read: the router waits as for an election, and then hangs up.

**What is not counted.** Definitions of collections, and receipts handed on by a drop. Nor is compaction, or another program's use of the disk. They have the other half of the reserve.

## Independent check

The counting of votes was read, and the script passes. But **claims and statuses were refused too soon**. On a real cluster with gigabytes free, though under half its reserve, a transaction that only read hung for a minute and lost its
connection, and a status that should have been `aborted` was an error. Both had worked before, and one such group is enough to stop every `aborted`, against promise 4.

Those rows are about a hundred bytes, so they now have room of their own, down to an eighth of the reserve or 32 MiB, whichever is less (`Replica::last_room_bytes`). The tests are `the_last_room_is_for_a_status_and_for_a_claim_that_cannot_go_elsewhere`
and `test_a_transaction_reads_and_a_status_settles_far_below_the_reserve`. Below that they are still refused: neither can be given without a durable row, and the alternative is to stop all reads a little later.
There, a catalog also cannot vote for a removed group, so a ballot that names one waits for space.

A later hunt found that prepared increments were not counted, though each may store a whole document of up to a mebibyte. Now each counts as if it would, so a crowd on one large document is refused
sooner on a nearly full disk. `a_prepared_increment_keeps_room_to_store_its_whole_document` fails without that.
An independent check read that count: it is added once, at a prepare or a takeover, and every end of a share, by a commit, an abort or a drop, takes it away.
