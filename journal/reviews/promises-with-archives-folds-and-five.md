# Every promise, with archives, folded deltas and groups of five

*2027-01-08 · testing · record*

An independent check, on `quick` builds and a shared machine of 32 cores. **No run lost data or gave a wrong answer. Several missed limits of time**, at loads of 200 to 570.

New workloads cover archives, folded deltas, and `create` in a transaction. Not covered: upgrades between builds, archives in S3, and a group that changes size under faults.

## The promises

| Seed | Build | What | Faults | Acknowledged | Result |
|---|---|---|--:|--:|---|
| 81210 | `fa7553f4` | A trial of the new workloads, 45 s | 0 | 17,177 | **Fails**, by two mistakes of its own, as below |
| 81211 | | Lost groups, wrong clocks | 7 | 37,450 | Holds |
| 81212 | | `workers_from_percent=0`; reports, zones, streams, creates | 33 | 657,027 | Holds |
| 81213 | | `history_s=20`; archive, and 10,359 documents folded | 29 | 464,607 | Holds |
| 81214 | | `--five`; restores | 46 | 416,068 | **Inconclusive**: no violation, but 33 restores of 50 |
| 81215 | | Wrong clocks; backups, rerun, split | 17 | 660,541 | **Inconclusive**: no violation, but 30 backups of 50 |
| 81216 | `b783262a` | 27 workloads for 20 minutes; 15,346 documents folded | 40 | 668,735 | **Fails**: stalls, and a restore was refused |
| 81217 | | `--five`, as long | 75 | 592,499 | **Fails**: stalls. Also only 28 restores |
| 81219 | `8b7286f6` | Old and empty disks | 15 | 350,165 | **Fails**: one stall |

81212 and 81213 were each started twice, because their directories were deleted by accident the first time.

**The stalls** were of up to 63 s, and the machine's. Two clusters that shared nothing else stopped and resumed together. These are their acknowledged probes in ten seconds:

| From | 21:37:10 | 37:30 | 39:00 | 39:40 | 40:20 | 41:50 | 42:20 to 42:50 | 43:10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 81216 | 591 | 95 | 549 | 0 | 583 | 594 | 0 | 619 |
| 81217 | 577 | 115 | 561 | 6 | 596 | 581 | 0 | 601 |

81219's fell in the last of these. Two more in 81217, of 4 and 5 s, were not traced. None of the three runs was repeated, so **the promises' limits of time were not shown to hold on the last two builds.**

**The refused restore.** Its last step renames collections, and a rename is refused if renames have kept the collection in a group that is being removed. It said to run it again, which the workload does not do, so two later restores were refused too.
The manual now says so. It is not fixed, and has no test: a restore could wait instead.

**The trial's mistakes.** It ran three restores at once, which refuse each other; the workload now runs one. It also ran zones beside archive, and a repeated write got `TransactionTooOld`.
That is as documented, though a restore that only adds collections to its own cluster hardly needs it. Nobody else has checked the new workloads.

## Drills and scripts

Each is at its default rate. The second column's runs were made once each, unchanged.

| | `b783262a`, load 100 to 570 | `8b7286f6`, load about 40 to 130 |
|---|---|---|
| `power-cut` | Passes | Passes, at a load above 300 |
| `migrate`, `point-in-time` | Pass | Not run |
| `prepared-failover` | **Fails**: its 7,000 readers had not gathered in 120 s. Starvation is likely, but not shown | Passes: the first write after 1.3 s |
| `coordinator-loss` | **Fails** before its fault: syncs stalled, two groups changed primary, and a statement got a transient error | Passes: 10,000 settled in 1.1 s |
| `long-partition` | **Fails**: the main job fell 4 million operations behind, and saw errors. 100 closed connections were not traced | Passes |
| Fixed bugs' scripts | 212 of 217 are gone. The four open ones show | Of the other five, four are gone and **one shows** |

Of those five, **two showed**: `relay_drops_large_messages` (one client waited 38 s, and nothing was dropped) and `parcel_of_sessions_deposes_a_primary` (one election).
Three could not tell: `prepared_transactions_depose_every_successor`, `one_decision_deposes_every_primary` and `slow_statement_is_wounded_for_ever`.

**`relay_drops_large_messages` showed again**, at a load of about 50: two clients of 100 waited just over 10 s, in rounds of 2.6 s. Nothing was dropped.
One run on a build from before these changes passed, with a longest wait of 5 s. It is a regression, which was [traced later](known-bugs-at-the-end.md).

It was a mistake to run these drills beside the promises and CI: they made much of the load, and all three long stalls fell within `long-partition`.
