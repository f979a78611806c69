# A write that kept being overtaken got a write conflict

*2027-01-05 · transactions · fixed*

**How it showed.** An independent check of [an earlier fix](bug-sorted_find_and_modify_never_ends.md) found that it had weakened P77. A write outside
a transaction, whose search was slower than the writes that took each document it found, failed with `WriteConflict` after 60 s.
Before that fix it never ended. A slow worker on a job queue with quick ones is enough.

**Cause.** A lock can be had only on a document that has been found, and by then it was gone. Nothing kept the write's place in line.

**Fix.** After three lost tries that took 5 s in all, its router asks the groups that it searches for the *right of way* (`write/losses.rs`,
`shard/src/right_of_way.rs`). The collection's writers that began later, and have no lock in it yet, then wait. Inserts and reads do not. Those that can
still overtake it are finitely many, so it wins; of several such writes the oldest goes first. No answer rests on any of this.

The right ends with the write or its router. It also lapses after twice the write's quickest try, so that a try which meets an election or an idle
transaction does not stop the collection for as long. That time doubles whenever it has proved too short.

A refused commit is no longer counted as a loss. If the reason is a want of disk space the write says so at once, where it had tried for the 60 s.

Locking every match was the other way. That has no bound, and does not hold a queue that is being filled.

**Tests.** `a_sorted_write_that_is_always_too_late_is_given_way_and_wins`, `a_write_that_is_stuck_or_gone_is_not_given_way_for_long` and
`a_sorted_write_whose_vote_has_no_room_says_so`, in `crates/router/tests/router/livelocks.rs`.

**Measured** on a very busy machine, with four quick workers on a queue of 100,000 documents and a fifth whose sort had no index. Before, that one failed
after 61 s. Now it won after 9 s, and four such at once after 24 to 27 s. The slowest write of a quick worker took 1.1 s, where it had taken 0.2 s.

**Cost.** A new message, `RouterMessage::RightOfWay`. The collection's updates and deletes wait for about one such search, in the groups that it reads.

**Independent check.** By reading, no wrong answer and no deadlock. The right is as long as the write's own tries, though. If three lost tries were each slow, and the next
meets an election or an idle transaction, the collection's other writers wait up to twice such a try, in healthy groups too. That was not staged.

A second check staged it: after three tries that each waited 1.9 s for a transaction, one group's election stopped the collection's writers in the others. So the
router now gives the right back as soon as it knows that a group which it searches has no primary, and asks again after its next loss.
`a_write_whose_tries_were_slow_is_not_given_way_during_an_election` fails without that. An idle transaction on the document still held the others up for as long as the right lasted,
and that doubled with each such transaction that outlasts it and then takes the document away. Behind a run of transactions that each sat on the first document for 29 s, an update of another
document waited 3, 7, 13, 27 and then 29 s, from the fourth on. By reading, a prepared transaction that waits for a group which the write does not search holds them up too.
That was [mended too](bug-right_of_way_waits_for_idle_transactions.md), where the write is queued for a lock.

A later hunt found that those who could overtake it were not finitely many after all. An insert does not wait, and a transaction that began with one then had a lock in the collection, so it went on.
Now it must also have been open before the right was granted. The first test has such rivals too, and fails without that.
An independent check read that for a deadlock. One that is held back with its insert's lock counts as stalled, so it can be wounded, and a write that queues for it gives the right back.
