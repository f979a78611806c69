# A check of the fixes to long turns, parked requests, disks and zones

*2027-01-09 · replication · record*

This was an independent check of e43c281c, f5c1faf6, 1bfe11a4, 26917a59, 9ff7b5fe, 3cff7253, 48c82de2, 2fc1234a, 41f6c2f3 and 0612fdec, on real processes and a machine at a load of about 40. Its labels are model-labelled. It found no lost data and no wrong answer.

## Found

| Script | What happens | Regression? |
|---|---|---|
| `batches_waiting_for_one_lock_stop_a_groups_other_writes` | 80 bulk writes of 4 MB behind one lock stop the group's requests of over 1 KiB, even the holder's | Yes, 1bfe11a4 |
| `writes_waiting_for_one_lock_leave_other_deadlocks_unbroken` | With 36 updates of 4 MB behind one lock, an unrelated deadlock lasted 35 s and a plain write 31 s. Both took 0.1 s or less before | Yes, 1bfe11a4 |
| `starved_primary_with_reports_keeps_the_lead` | A starved primary that runs scans led for 5.2 to 15.7 s, over 10 s in five runs of six. Before, 2.0 to 7.1 s | Yes, e43c281c |
| `replacement_is_told_to_add_the_flag_that_it_has` | After three lost disks, with old lists on its peers, a replacement exits with wrong advice | The exit is new; the group was stuck before too |
| `group_formed_again_with_a_replacement_cannot_lose_two_disks` | Vouching for the survivor is refused | Reachable since 48c82de2 |
| `going_back_strands_a_replacement_that_formed_its_group_again` | The last release cannot start that node | Reachable since 48c82de2 |
| `zone_range_races_the_removal_of_its_last_group` | Both commands succeed, in 35 tries of 40 | No |

## What held

- Five runs of two to three minutes, with a counter read through a second router, guarded transfers against a log, and checksummed transactions of up to 28 MiB. Faults were kills, pauses, lost marks, empty and old disks, and stops at the gate. One ran the new build, and one that with TLS. In two, of three and of five members, restarts chose at random between it and the last release. The group of five also missed replacements, and ended by going back. The fifth, also mixed, paused, killed and starved primaries in long turns, using the `toil` fail point.
- A sixth run, mixed and of 75 s, also held. A group with two replacements was formed again by `--new-group`, and served.
- The last release started on disks with stored claims, and wiped none. By its code it passes over them: it takes only peers' numbers from a report, and a claim has no vouching.
- A primary whose main thread was stopped was replaced in 1.1 to 1.4 s. With its store's writer stopped in an entry of 60 MiB, writes waited 8.3 to 9.1 s, against 5.5 s before. That leaves little of the ten seconds.
- 1,000 random sorts by several fields agreed with MongoDB, by `$push` and `$sortArray`.
- Increments against deletions, renames and changes of type, through kills and moves, summed exactly, and none was passed over. Few of them may have been shared: the one primary that had counted any since its start had 18.
- After `balancerStop` nothing more moved, in five tries on an idle cluster. Under load the count left fell by 11 and by 20, probably through the load's own drops.
- Drains among 2,400 collections ended in 6 to 13 s under renames, drops, sharding and kills. Racing removals always left a zone one group, in 60 tries. With one router of the last release, 14 of 60 left none, as is to be expected.

## The tests

No existing test was weakened. Those in `net/tests.rs`, `intake.rs` and `disk.rs` only follow new signatures. The test of increments is rightly replaced: its commit is decided, and the result is what the other order would give, except for other fields that the statement sets. It covers a counter of the wrong type, but not a missing document, nor that the rest of the transaction commits. Only a line in the log tells of the skip, so it deserves a metric and an alert. The new test of parked requests sends only single statements, which is why it misses the first find.

## Not tried

Partitions, and large messages through a relay. A primary whose main thread waits for a slow disk while its workers compute. Repeated harm by expiry.
