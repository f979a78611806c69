# Open transactions filled a primary's memory

*2027-01-05 · limits · fixed*

**How it showed.** One connection opened 150 transactions, each with a 400-byte update that computed a 15 MiB document. The primary grew by
600 MB a second.

**Cause.** Each transaction was held to 32 MiB, and nothing kept a total. The reply that it keeps for a repeat, and its read locks, were not
counted at all.

**Fix.** A primary counts all of that, and 2 KiB for each transaction. Past 640 MiB it aborts some, with a transient error that says why
(`shard/src/crowding.rs`). Waiting for room could deadlock, and refusing newcomers would let one client keep everyone out. So of the large ones
and the ordinary ones, whichever hold more give way: first those whose clients have been quiet for a second, then the youngest. The oldest of each
kind is spared, and a rerun keeps its age. What is prepared was bounded already (`burden.rs`).

**Tests.** `large_open_transactions_give_way_youngest_first_and_leave_room_for_ordinary_ones`,
`transactions_that_are_left_open_do_not_keep_new_ones_out` and `the_replies_that_open_transactions_keep_are_counted`.

**Cost.** About twenty transactions of the largest size can be open in one group at once. One that is aborted learns of it at its next request
there. An update holds two versions and counts the larger, so the memory can be twice the count. A group does not know users, so a client that keeps
opening large transactions can still make others' large ones run again.

**Independent check.** The limit was first 384 MiB, and that refused what had worked: `test_large_transactions_that_commit_at_once_leave_the_primary_time_to_lead`
holds twenty open, which count for 27 MiB each and were measured at 18. The test is unchanged. The limit is now twenty times that of one transaction,
which also leaves 65 KB for each of 10,000 in one group. By reading, one that is aborted while its `Seal` waits is refused like any that was lost, and
keeps its leased locks until the lease ends.
