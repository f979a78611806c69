# Bugs found by simulation

*2027-01-04 · testing · record*

A seed gives the same run only on the same code, so the seeds below show where each bug was first met. They stay in
`crates/sim/tests/failed-seeds.txt`. The four scripts named below were each seen to fail with their fix taken out.

## In the system

**A transaction that had lost its locks could see half of another** (seed 60). T1 wrote A and was shown the result, then
lost its lock there. T2 changed A and B and committed. T1 wrote B, and moved its snapshot past T2 to do so. Only its
reads were checked again, since its writes were "protected by their locks". T1 could never commit, but its client saw
the old A with the new B. Now `Request::Advance` asks each other group that it wrote to whether the locks still stand.
That is one more round trip when a snapshot moves. Script: `lost_locks`.

**A write took effect after its client was told of a duplicate key** (seed 9888). A failed statement left no receipt.
The other document gave the key up, and a late copy of the router's request then succeeded. Failures now have receipts
too, which do not count as a commit. The exception is a full disk, so that error leaves the outcome open. Test:
`a_late_copy_of_a_write_that_failed_fails_too`.

Reading that code showed a sibling, which no seed hit and no test pins: after `SearchTooLong`, a write with no
transaction number was run again without its receipt, so a late copy of the first request could apply it twice.

**After a failed sync, a restart trusted pages that never reached the disk** (seeds 257, 442, 765 and five more of
3,000, as soon as the disk modelled it). Linux marks such pages clean. The node stopped as it should, started again,
read its last frame from the page cache, synced nothing, and acknowledged it. A later power loss left a hole, which in
seed 257 was a group's second lost disk. The log now writes its last segment again before it syncs at a start. Script:
`failed_sync`.

**Status said "aborted" of a committed transaction whose writes matched nothing** (seed 6; 20 of the first 200). An
`updateMany` that found no document reached no group, so nothing recorded the commit. It was found and fixed
separately in the same minutes: such a transaction now has a witness group.

**A lost release held locks for a minute** (seeds 4345 and 14973). A primary had a transaction open that its router,
alive and reachable, no longer had. A primary now asks routers once a second about transactions that stay open. Script:
`stray_transactions`.

**An abort that overtook its transaction's first statement was forgotten** (16 of 30,000 seeds, first 2207). The
statement then opened a transaction that nobody would end. It mattered once reads of contended documents took locks.
The router now remembers the abort. Script: `stray_transactions`.

**A group with no majority waited for a throttled resync** (seed 11686). Both backups needed a copy, and took it at a
rate meant to spare live traffic, of which there could be none. The throttle now lifts while the group cannot commit.
Script: `starved_resync`.

**A plain update failed with "hint provided does not correspond to an existing index"** (seeds 1409 and 1819). Moving
the snapshot ran an earlier hinted read again, after its index was dropped. That is now a write conflict, which drivers
retry. The same code could check a read with a limit by another index, and so check other documents than the client
had seen; the index must now be the same. Only seeds guard these two.

## An edge that it found, and that stays

A retryable insert is applied once for the life of its collection. If a driver's first copy is delayed until after the
retry has succeeded *and* the collection has been dropped, it can create the collection again in a group that has no
receipt for it (seeds 60 and 555). Closing this would make every write to a recreated collection ask the old one's
groups. The check now allows exactly those inserts that had an unanswered copy to outlive a drop.

## In the simulator

Each of these failed a correct system, and was mended in the simulator.

- Seeds 8, 9, 16: a new client's transaction, on a router with a slow clock, read from before the first documents were
  inserted. A transaction's snapshot is promised to include only what its driver has seen. Clients now start with the
  set-up's cluster time.
- Seed 0: the client that builds indexes had a 30 s timeout, so a router's power loss kept it past the 10 s allowed for
  clients to finish. It now has 3 s, like the others.
- Seed 918: the client that proves progress first asked, one at a time, for the status of every abandoned operation, and
  ran out of time before it tried to commit. Other clients now ask alongside it. The limit is still 10 s from healing.
- Seed 114: bytes that survived a failed sync were not counted as durable. Since a start now syncs them,
  an independent check took that allowance out again.
- Seed 2013: `IndexBuildAborted` is the right answer when a delayed `dropIndexes` arrives during a build.

## Three ways to stop, found once ranges could move

None gave a wrong answer. Each seed is in `failed-seeds.txt`, and each fix was first tried on the commit where its seed failed.

- **1600000037.** A first statement queued in a group, was told that its range had moved, and ran elsewhere. The first group
  kept an empty transaction for a minute. It now lets go when it sends the statement away.
- **1600103392.** The power failed before anything had been flushed, and the member with the longest log came back with a
  damaged store. The others would vote only for that log, and had no store to offer it. A member whose log is whole from the
  first entry, and which knows of none committed, now starts its store again.
- **1000000188.** A commit was repeated through another router, which fenced it in two groups and could not reach the third.
  It gave up on that poll as soon as it would have on a client's request, so the locks stayed for a minute. Requests that
  nobody waits for are now sent for at least as long as a transaction can live.
- **1000105131**, at `cd5defc`, was a fault in the check. The run ended 3 ms after its last commit, which the final read had
  shown. No store had applied it yet, so all three were level, and the check did not find it. A group is now level only once
  its stores hold all that is majority-committed.
- **610113041**, at `8049a3e`, was a fault in the check. The balancer rightly began a move 80 ms before the check for
  leftovers, which found the donor's record of it. The check waited again if it had seen a parcel, but none had been sent yet.
  It now also waits again after an offer, which is what makes that record.

## Two removals at once

In seed 660114998, at `8049a3e`, an insert into a new collection was told that the cluster had no groups. Both groups had
been given to `removeShard` at once. Each removal marked its group as draining, looked for another that stayed, and undid
the mark if there was none. In between no group was active, and a router that died there left the cluster so until an
operator ran `stopShardDraining`.

Retrying the insert would have hidden only the first of those. A transaction over both entries would do, but every other
change to the catalog is a conditional write of one document. So a removal now claims its group, cancels any claim on a
group that is to stay, and drains only if its own claim has survived. Nothing is ever undone. A router's test removes every
group at once and kills a router at each step; it fails on the old code.

## Clearing up by a clock that stood still

In seed 200135160 a group was still logging ten seconds after the work had ended. It was removing the last traces of deleted
documents, two at a time. It hurries once it is a whole history behind, but it measured that by the deletions' own times, and after a
clock has jumped ahead, cluster time all but stands still. It now measures by monotonic time.

## A group that is never level

Seed 400000170 failed on an early form of `59f15e8`, and the fault was in the check. That wanted all three members at
the same entry at one instant. The seed drew a `ceiling_lead` of 50 ms, a `second_backup_delay` of 100 ms and a balancer's round
every 200 ms. Routers' reads renewed the catalog's ceiling, as they must, so it logged about 220 entries in the ten seconds, with no
gap over 120 ms. A backup learns of a commit from the next append or heartbeat, so one was always an entry or two behind.

A group that is not level now also counts as at rest if, for as long as a backup may trail (that delay and a heartbeat), every
entry was a lone ceiling logged just after a router's read, and if for twice as long no member took longer than that to apply one.
Members must then apply those entries too, within the same limit, and their rows are compared as of one entry. Looking at lag
at only one instant would excuse a backup that is sent entries every 600 ms.

Tests in `world/renewals.rs` stage the seed's state, and show that a stuck member, a late one and other entries among the renewals
still fail. So do seed 200135160 at `da94adc`, a backup 300 ms behind, a primary made to log ceilings unasked, and a member
given one wrong row.
