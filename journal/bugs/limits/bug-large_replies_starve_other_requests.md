# Large replies starved other requests

*2027-01-05 · limits · fixed*

**How it showed.** While 100 clients read a 15 MB document through one router, some of them, and small updates too, got no answer at all.

**Cause.** A link dropped every message while 64 MiB were unsent, and nothing slowed the primary that filled it. The router's copies came in
bursts that overflowed it again. Large requests did the same in the other direction.

**Fix.** A link between a router and a node drops nothing, and slows its sender.

- A primary knows what it owes each link (`shard/src/windows.rs`). Past 16 MiB a page of over 64 KiB is discarded, and its read waits its turn to run
  again. Past 64 MiB every read and write waits. Both queues go by arrival, and a copy of a waiting request is ignored.
- A router holds requests back, in their first order, while 8 MiB are unsent. It times a resend from when the request left, and allows for its size.
- A message of over 256 KiB goes in pieces, and smaller ones pass it (`server/src/net/queue.rs`). A link that is 512 MiB behind all the same is broken.

Now every reader gets 21 to 24 answers in 45 s, the longest read waits 3 s, and the longest small update under a second.

**Tests.** `a_busy_link_gets_large_pages_in_turn_and_small_replies_at_once`, `requests_that_a_link_has_no_room_for_are_sent_later_in_order_and_once`,
`a_small_message_passes_large_ones_and_none_is_dropped` and `a_link_whose_sender_does_not_heed_it_is_broken`.

**Cost.** A new kind of frame on links, which the golden description does not cover. A large message is copied and checksummed once more at each end.
On a busy link a large read is run twice, or at most three times.

A backup that relays for a router [came later](bug-relay_drops_large_messages.md).

**Independent check.** Transfers, aborts, timeouts, counters and sums, with requests and replies of up to 12 MiB, ran through twelve faults: killed and paused
primaries, a paused router and backup, and relays. No answer was wrong, and no request hung. Nothing was found that relies on a link's order for safety,
and the simulator's storms have always reordered every kind of message.

One read could still starve. If it met a prepared write or the disk when its turn came, others took the room, and its page was dropped again, each time.
Now at most two of a read's pages are dropped (`a_large_read_that_meets_a_prepared_write_at_each_of_its_turns_is_answered`).
