# Late copies of a retryable write

*2027-01-04 · transactions · current*

**Problem.** A paused router can hold a write for any time, while the driver repeats it elsewhere and carries on. The
receipt that stops the late copy was in the group that ran the write. So the copy applied again if it was routed to
another group: after a range moved, or the collection was dropped and made again. Two answers left no receipt at all: a
full disk, and an error from a write that had to search for its document. We found these by reading, after the
independent check had caught their cousin in a missing collection. Receipts were also never removed.

**Options for moves and drops.** None is on the main job's path, so they were weighed and not timed.

1. *Ask the old owner*, the first time that a new owner meets a session. Short-lived sessions would pay for ever, and a
   group could never be removed.
2. *Copy every session.* Status is permanent, so that is every session that the donor has ever seen.
3. *Copy those used in the last half hour of cluster time.* One wrong clock makes them all look old.
4. *Copy the live ones, and stop older copies by their age.* A driver sends the latest cluster time that it has seen, so
   a copy shows when it was sent, however long it then took.

**Chosen: 4.** A primary retires a session after an hour unused, by its own stopwatch, which keeps every number's fate and
drops the receipts. It records a time that all of that session's requests must have been below. A move or a new
collection copies the live sessions and inherits that time, and routers send back any write that carries an earlier
one. A late copy has nobody waiting for it. A client that was only idle learns the time from the error, and its driver
retries. An unsharded collection is made again in its old group, where nothing need be copied.

Working this through showed one more hole. A filter such as `{site: {$gte: 2}}` went straight to its group while it had
one target, and through a search once a move gave it two, and the two paths kept receipts in different groups. Outside a
transaction, only a filter that gives the whole shard key now goes straight.

**The two answers.** A searched write's error now commits a receipt before it is reported. A full disk cannot log one, so
it no longer appears among `writeErrors`, which applications take as final, but as an unknown outcome. We considered
spending part of the disk's reserve on such receipts; but on a disk with no space at all, a clear error would become a hang.

**Left as it is.** Two upserts without the shard key can both insert. MongoDB documents the same, even on one server.

**Later: small moves were slow.** The independent check found that draining a group with dozens of small collections had not
ended after 150 s. Every move copied all of its donor's live sessions, 15,000 by then, so a move of one document took 5 s. A
primary now remembers when it last brought each recipient up to date. Our first version judged by each session's time of use.
That still read every row, and had to start afresh whenever the donor had itself taken sessions in, so small moves still grew to
3 s. Now, once a move has begun, the primary notes in memory which sessions change. It starts afresh only after an election, or
when it has noted 50,000.
