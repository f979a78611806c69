# Many moves at once, which resume, and cost only their range

*2027-01-04 · sharding · current*

**Problem.** Chaos seeds 4004 and 4024 [broke `recovers`](../reviews/final-checks.md) twice running: under faults, a drain of 65,000 tiny
documents took over 200 s. Twice we had changed who gives way to whom, and twice that was not the cause. The causes were in
the design. A collection's version named its move, so it had one at a time, and any change called it off. A donor's election
or a router's death threw the copy away. The balancer rested four times as long as its last round had taken, which under faults
was time spent waiting. And each move read all that its donor held of the collection three times, so that draining one of 60
groups would have read its 50 GB some 90 times over.

## Only the handover needs to be alone

1. *A version for each range*, as MongoDB has. Every request, route and proof about old reads rests on one version a collection.
2. *One move that carries many ranges.* It ends when its slowest range does, and one group's election holds up all.
3. *Copy under a move's own id, and take turns to hand over.* A handover is a few round trips; a copy is minutes.

**Chosen: 3**, by argument. The catalog gives one move the *turn*, and only then may its donor choose the next version, just as
before. Whoever needs the version meanwhile has the donor choose, and if it keeps the range the move has lost only its turn.
Groups learn that a move has ended from the definition, which lists those still running. A move can begin without a new
version, since two definitions of one version agree on which have *ended*. The rule that made an operator's moves give way to a
drain is gone: there is no queue to share.

Moves outlast a change of options, a dropped index, a global index's generations and each other. An index's *build* still calls them
off, since it passes over the copies that are arriving.

Having several at once opened one hole, which we found by reading. A group can be given a share of the keyless writes' receipts by
one move and pass it on by another that is already under way. So receipts that it adopts now count as changes to send.

## Resuming

The donor must know what has changed since it was sent. It could find out after an election, from the times of its versions,
which costs nothing until then; but that reads the range again, and sees a deletion only for the five minutes of history. So it
logs a row for each changed document of a moving range, in the entry of the write, and logs how far the first pass has got.
Both advance only when the next request shows that the last parcel was stored. Each resumption is a new *leg*, numbered by the
catalog, and the recipient refuses an earlier leg's parcels, which could otherwise overwrite newer copies.

The old donor noted only changes behind its first pass. That is wrong once the pass can step back: a parcel is stored, its
acknowledgement is lost, and one of its documents is then deleted "ahead" of the pass and lives on in the recipient. So every change
in the range is noted, and a few documents are sent twice.

## Finding a range

Documents are stored by `_id`, and a hashed `_id` had no index by hash.

1. *Store documents by hash.* A scan or sort by `_id` would lose its order.
2. *Hash the keys in a scan that skips the values.* Free for writes, but still the whole collection for each move.
3. *Use the shard key's own index, and add MongoDB's `_id_hashed`.* It can be dropped, or be ascending where the key is hashed; and
   the planner would have a second way to read by `_id`.
4. *A listing that the group keeps for itself*: one row under the shard key for each document, which no query sees.

**Chosen: 4.** Reads do not touch it, and an update only compares two keys. Where the key has an index too, the row is a duplicate,
which we accept for having one path.
In six alternating pairs of runs by hashed `_id`, writes per CPU-second changed by -23%, -2%, +4%, +5%, +9% and +11%: nothing that
those machines can resolve. The row is about 35 bytes, beside an insert's 3.3 KB.

A cut is chosen from the listing as well, reading only the sampled documents, and only twice as far as is to move.

## Pace

Four groups of 2 GB on three 8-core virtual machines, at 4,700 writes a second; one run each. The p99 is the median second's.

| | Pace | p99 before | growing | draining | Moves over 50 ms: growing, draining |
|---|--:|--:|--:|--:|--:|
| Four moves a group, each resting by its own round trips (`8e39634`) | 37 MiB/s | 14.8 ms | 49.2 | 33.2 | 7.9%, 5.6% |
| One throttle for all a group's moves (`3b94efc`) | 10 MiB/s | 16.4 | 21.1 | 23.5 | 0.1%, 1.3% |

We had expected the old rule, that steps grow with the round trip, to carry over. With four moves it feeds on itself: each lengthens
the others' round trips. Steps now grow only while the throttle is not what holds them back. We took the slower pace and made it a
setting. Five seconds of that drain had stalls of 150 to 600 ms, which we did not explain; they did not come at handovers.

The estimate had swung from 15 s to 1,191, because it divided by the pace of the moves that happened to be running, and counted
copies as owned. Groups now report what they own, and their pace since they were last idle. The first second still gave 953 s
for a drain of 45, so there is no estimate for six.

## Checks

Seeds from 650,000,000 have four operators, who also change options. Switching off either new rule, `LogChanges` or
`ResendParcel`, is caught. Over 17,000 seeds that move ranges passed, on three successive builds.

Chaos seeds 4004 and 4024 passed on the first build and again on the throttled one, and 4034 on the first: 394 faults, 23 groups
removed, and no violation. Each had an 8-core virtual machine to itself. The failures were on a crowded 32-core machine, and we did
not run the old build on these, so the conditions are not the same.

On one such machine, 60 groups of 8 MB grew to 66 in 46 s under 500 writes a second, with some 40 moves at once, and one then
drained in 42 s. That was 593 moves, with no error and a clean audit. The machine was overloaded, so it says nothing of latency.

**A fault test was replaced.** `test_the_copies_of_a_move_whose_router_died_are_deleted_unasked` required such a move to be
undone. It is now finished, so `test_a_move_whose_router_died_is_finished_unasked` has the same fault, and requires exact counts
in both groups, with no orphan.

**Orphans that have no index entry** were already caught by the exact tallies of `6d2ae95`, but `balancerCollectionStatus` left out a
group that owns no range and says that it has swept. It now lists any group that holds a document.

Since then a handover has come to [concern only its two groups](growing-at-the-peak.md), and the balancer [weighs load too](sparing-busy-groups.md).
