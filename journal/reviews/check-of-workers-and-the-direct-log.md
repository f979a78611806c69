# An independent check of workers, the direct log and reservations

*2027-01-08 · testing · record*

It found one wrong answer, by reading, and one outage, by the black-box check.

## The black-box check

All are `quick` builds, favoured by the scheduler at a load of 50 to 135. Build A is `d8ce488f` with a little work that had not landed, and B is `b3cb8c95`.
C is `9771daf6` with the change to cold scans below, and D is `747b3fe9` with it. The two counters were sampled every 8 s, so they are lower bounds.

| Seed | Build | What | Faults | Acknowledged | Drafted edits | Worker pages | Result |
|---|---|---|--:|--:|--:|--:|---|
| 81100 | A | 26 workloads; kills, pauses, cuts, old and empty disks | 23 | 448,028 | 106,766 | 197,111 | **inconclusive**: 12 backups, of 50 wanted. No violation |
| 81101 | A | Stray clients, late routers, storms | 9 | 354,658 | 18,638 | 20,624 | holds |
| 81102 | A | Jumping clocks | 15 | 532,817 | 75,683 | 112,116 | holds |
| 81103 | A | Lost groups, and killed routers | 4 | 97,779 | 599 | 41,767 | **fails**: `survive/unknown-without-a-loss`, 397 times |
| 81104 | B | Moves, builds and removed groups | 6 | 668,596 | 70,276 | 132,200 | holds |
| 81105 | B | Two groups, a 32 MiB cache; full and rotten disks | 10 | 314,509 | 70,139 | 86,102 | holds |
| 81106 | B | As 81103, with `claims_always=true` | 13 | 76,339 | 398 | 7,220 | holds |
| 81107 | B | Lost groups alone | 13 | 86,782 | 367 | 10,670 | holds |
| 81108 | B | Stray clients; one clock a day out | 9 | 482,006 | 77,504 | 110,333 | holds |
| 81109 | C | As 81100, with moves for backups, reboots and a 32 MiB cache | 27 | 487,464 | 125,969 | 195,260 | holds |
| 81110 | C | As 81103 | 9 | 114,908 | 679 | 18,897 | **fails** likewise, 3,617 times |
| 81103 again | C | With the new check | 10 | 100,163 | 313 | 14,726 | **inconclusive**: an idle last quarter, while one probe retried a lost commit. No violation |
| 81111 | D | As 81103, with the new check | 9 | 66,579 | 410 | 11,368 | holds |
| 81112 | D | Change streams, moves and builds; kills, pauses, cuts, old disks | 15 | 677,187 | 119,671 | 198,518 | holds |

The workload `restore` was not run.

**The failures.** Every violation was a new retryable write, or its retry, from a client of a router that had been killed. That router's reservations stay wide.
The guarantees allow this, but the check had not been told. It was also worse than they read: a driver reuses its pooled session, so one pymongo client failed
1,015 writes in a row, in a group that was well. [Routers now make drivers discard such a session](../decisions/reservations.md#a-dead-routers-sessions).
Unknown inserts fell from 909 in 81110 to 14 in 81111. Sessions that the application holds still fail, and 81111 excused 3,613 writes in all.

The check now excuses a retryable write through a router that had died before a loss was accepted, and no transaction or status. It does not check the bound of 1,024.

## A drafted plan counted documents twice

A worker plans for the present, and the plan was taken for an earlier time if the same indexes were ready. But the new planner has a second use for the time: index
entries stand in for documents only if no orphans are hidden. So a busy recipient, read at a snapshot from before a range arrived, counted 20 documents where it owned none.
Each change was sound alone. `a_drafted_read_counts_no_document_that_was_still_arriving_at_its_time` failed, and passes since `345169a0`. Our first story, of the donor, did not show it.

By reading, nothing else was found:

| Suspect | Why it is safe |
|---|---|
| The cache and the overlay | A version is staged before it is remembered, and a worker checks for writes under the cache's lock |
| A resync or a rollback under a worker | Closing the store waits for readers. A term has one shard, with its own cache, and ignores pages of other terms |
| Validators, builds and collations | A changed collection is another object. Validation runs on the deciding thread anyway |
| Capped collections, `$currentDate`, pipelines with `$rand` | No edit is drafted |
| Change recording | `is_replacement` is set after the draft is taken |
| The ring's open file | No process reuses the number of a file that it has removed |

## Seeds of the simulator

**250000026** was the system's fault, and its audit reads in one batch again. A worker's page that misses is cut to one slice, and crossed twice for each miss.

| Later pages that need the disk, on a primary with no live requests | The audit's `getMore`, against a limit of 1 s |
|---|---|
| Always on a worker | Never in time: the seed fails |
| On the deciding thread after the page's first miss | In time at the seventh try |
| Also the next page of that scan (chosen) | 0.87, 0.99 and 0.81 s |

That margin is thin. Cold scans on a quiet primary now share one thread, as before there were workers; that was not timed on real processes. The batches of seeds pass, and still reach worker pages.

**80000035** fails at `2fe75d69`, and passes there with the one line of `ddbd0389`. So it is that fault.

## The direct log

`make drill NAME=log-disk` gives each log a real file system. It fills them all, shuts the primary's down, freezes each, and kills every member five times while the primary's is frozen.
Nothing was lost, of 2,615 writes on ext4 and 2,673 on xfs with build A, and 3,269 on ext4 with B. That last run's logs show a direct write's I/O error, and waits for space.
It does not show a write landing after its process has died.

Only the quota's script replaced `pwrite`. It now runs with each way of writing the log, and passed on A and C.
