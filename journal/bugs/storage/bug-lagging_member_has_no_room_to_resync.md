# A member that had been away had no room to resync

*2027-01-05 · storage · fixed*

**How it showed.** It came back out of the log's reach with 40% of its disk free, filled that with the copy, and waited for ever.

**The cause.** The old store, and the staged files of earlier attempts, went only once the copy was whole.

**The fix.** Staged files that the offer has no use for go at once, and all go if the member catches up without the copy. If a chunk still does not fit,
the member discards its store, stale or damaged (`crates/replica/src/room.rs`). It keeps its log, term and vote, so it is in a state that was already allowed for:
that of a member whose store is damaged. The store is renamed before it is deleted, so a crash leaves all of it or none.

## Why that is never the last copy of anything

A store holds only majority-committed entries. It is discarded only if all of these hold.

1. *Both* other members have said that they are in its term, have passed the gate, need no resync, and have applied and synced all that the primary had committed
   when the question was put. Unless someone has vouched, that includes all that any store ever held. So each write is in two stores afterwards.
2. They said so within two election timeouts, to a question that was asked after this member came to need a resync. A member that needs one does not answer. Suppose
   that A and B both discard. B answered A, so B's need began after A's; A answered B, so A's began after B's. So at most one member is without a store by its own doing, however
   late any message is. If a bug makes every store look damaged in turn, two are kept.
3. Nobody has vouched since its history parted from the donor's, as far as the logs can tell, and no primary has contradicted it. Writes that were given up are in no other store. They must be
   set aside, which keeps the store's files, so that member waits for space.

In short, it discards only what installing the copy would have discarded, a little sooner. The group can lose a disk meanwhile and still have every write, and it could not
have served from the old store anyway.

One thing is given up. If the same rows have rotted unseen on *both* other members, the old store might have had an earlier copy for an expert to dig out. That is two lost disks.

**Test.** `a_stale_store_and_an_earlier_attempt_make_room_for_a_copy_even_across_a_crash`, and the three that follow it in `group/room.rs`. The last is seeded.

**The cost.** Two new messages between members. While the third member is down, one that lacks room still waits, and the group with it. The disk is filled once before
the store is discarded, and that is done even if it will not make enough room.

## Independent check

The argument was read against the code for answers that come late, two members that lack room at once, a restart between the discard and the install, a store too damaged to
open, and an offer from a donor whose own history was given up. None discards a last copy: the log stays, and the donor holds all that comes before it. The script passes.
A second reading, with the checks on a donor's files in place, found nothing either.
