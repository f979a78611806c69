# A relay dropped large messages

*2027-01-05 · limits · fixed*

**How it showed.** A router reached its primary through a backup, and 100 clients each sent queries of 15 MB. Some waited many times as long as the rest.
Large replies met the same if the router was slow to read them.

**Cause.** Each end saw only its own link to the backup. If the other link was slower, the backup dropped what did not fit in 64 MiB, and a copy that came
seconds later could be dropped again.

**Fix.** The backup tells each end about the far link (`node/src/relays.rs`). A router holds large requests back while 8 MiB are unsent there, and a primary
counts those bytes as owed to that router. The word is repeated while it holds and forgotten after a second, so nothing hangs if it is lost.
With 100 clients, the backups dropped 33 requests in one run and 757 replies in another. Now they drop none.

**Tests.** `each_end_hears_of_the_far_link_when_it_changes_and_while_it_is_behind`, `large_requests_wait_while_their_relay_says_that_it_is_full`, and the
script, which now also fails on any dropped message. Only the script joins the parts, and only for requests.

**Cost.** Two new messages, `RelayIsFull` and `RelayBacklog`. Each router thread may send a few large requests before it hears, so a backup now holds up to
384 MiB for a link before it drops any. Dozens of threads that all sent such requests through one backup could still reach that.

**Independent check.** By reading, for a node that reports to itself without end, and for a request that is held for good. Nothing was found.

## A member's own messages

**How it showed.** In [a later check](../../reviews/checks-of-the-last-round.md) the script counted one dropped message, on a crowded machine. No client waited past its limit.

**Cause.** The fix let relayed requests fill a link to 384 MiB, but a backup's own messages on that link were still dropped from 64 MiB. So one router could keep a backup's acknowledgements from its primary.
That run did not record which message it was, so this is the likely cause and not a proven one.

**Fix.** A link's queue counts relayed bytes apart, and they do not count against a member's own (`server/src/net/links.rs`).

**Test.** `what_a_member_relays_does_not_crowd_out_its_own_messages`, which fails without the fix.

**Cost.** A link can hold 448 MiB where it held 384. The member's messages still wait their turn behind what it relays.

**Independent check.** The subtraction cannot go wrong: relayed bytes are a part of the queue's, and both change in the same two places. Two gaps showed on real sockets. Each now has a test that failed before its fix.

- A relayed message of 64 to 256 KiB skipped an empty queue, and so counted as the member's own. Some 500 of them still dropped an acknowledgement. They now always queue, at the cost of two copies
  (`nor_do_relayed_messages_that_fit_in_one_piece`). Those under 64 KiB travel with the heartbeats, and 64 MiB of them unsent would still do it. The primary then sends its entries again.
- Each limit can be overshot by one message. So a last relayed message of over 64 MiB took a full link past 512 MiB, where it was broken. What is relayed beyond 384 MiB now counts against the member's own
  (`a_link_that_is_full_of_both_drops_messages_and_is_not_broken`). Only one of its own of over 64 MiB could still break a link that is full of both, which is then dialled again.

## Independent check of those two fixes

**Nothing broke them**, and each test fails with its fix taken out. Thirty runs on real sockets each mixed 200 sent, offered and relayed messages, many within a few bytes of one or two pieces, with readers of ten speeds.
All arrived once and whole, the offered and relayed ones in order, and afterwards the link took just 64 MiB of the member's own. No cluster was run.

By reading, the subtraction cannot go below zero, and relayed messages alone reach about 480 MiB at most. Above 448 MiB the member's own are dropped until the link drains, but not its heartbeats.
A small message can now pass a relayed one of 64 to 256 KiB on an idle link, as it always could on a busy one.
