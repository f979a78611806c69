# A vouched group lacks a range that it forgot receiving

*2027-01-09 · lost-groups · fixed*

**Found by** the independent checks of vouching, 2027-01-09, as a known issue with no script.

**How it showed.** A range moved to g1 while one member was down, and that member was then vouched for. 50 of 100 documents were gone, all older than its disk, and nothing said so.

**Cause.** A donor clears its copies once a majority of the recipient has the range. To the recipient they are recent writes, which vouching gives up.

**The first attempt.** The donor keeps old versions, so reconciling might copy the range again from just before the move. That read was tried by hand on a real cluster.

| When | A read of the range, as of before the move |
|---|---|
| Seconds after the move | All 50 |
| Once `history_s` had passed | Refused |

So it would help only if two disks were lost, and an operator had vouched, within five minutes of a move. It would also need a way to write past the hold on the group, which no late router could repeat after an application's delete. It was not built.

| Other option | Why not |
|---|---|
| Hand over only when every member of the recipient has the range | One member that is down would stop every drain into its group. |
| Pin the donor's history from before the move | A pin holds every version in every group, and only for 48 hours. |
| Give the range back to the donor, with no copying | A paused router could do so after another had reconciled the group, and so discard later writes. |

No rule covers a disk that went back to an image from before a move which all three members had: the documents are then on no disk.

**Fix.** The donor keeps the range until every member of the recipient has it. After the first pass the router asks the recipient, which waits 100 ms at most for its members, and not at all for one that has been behind for half a second.
If one lacks the copy, the recipient logs that it has it, and the handover holds the donor's sweep back. The balancer releases it. Reconciling a vouched group copies again each kept range whose row that disk lacks.
It ends by logging a time, and no range that moved before then is ever refilled, so a late router undoes no write. All is behind the gate `KEPT_RANGES`.

The first build left the refilled documents as new versions and nothing more, so a transaction that had waited for the reconciliation saw 2 documents of 103. The collection's earlier snapshots now end.

**Cost.** A round trip and a millisecond or so for each move. While a member is away, the donor keeps the space, and has no covered queries in that collection. A vouched group waits for a donor whose range it is seen to have forgotten, and for room to store it.

**What is left.** Nothing may wait for the member, so [a donor lets go in several cases](../../../docs/operate/reshaping.md#while-a-member-is-behind); removal has [a script, and is open](../../../tests/bugs/lost-groups/vouched_recipient_lacks_what_a_removed_group_sent_it.py).
A donor with no primary is not waited for if some definition has reached the vouched group first. A document that a later index refuses is left out, with an error in the log. A document that was deleted during the move can come back, if the old disk has part of the copy.

**Tests.** `crates/router/tests/router/kept_ranges.rs`, and the script of this name.

**Superseded on 2027-01-10.** [Donors keep no ranges any more](../../decisions/ranges-arrive-on-every-disk.md), and such a move is refused. `no_range_enters_a_group_that_has_a_member_down` now has the story.
