# Checking the promises after the commit of two rounds

*2027-01-08 · testing · record*

An independent check ran [the promises](../../drills/promises/PROMISES.md) on real processes once [every commit across groups took two rounds](../decisions/ratify-every-commit.md), and losses [began epochs](../decisions/epochs.md).
Until then no fault of [the drill](../../drills/promises/README.md) destroyed a whole group, and no workload sent ordered batches.

## Judging a run that loses data

The other workloads' checks fail on any lost write, and none was to be loosened. So `survive` is a workload of its own, and the drill refuses to lose a group beside any other.

| Question | Chosen | Not chosen |
|---|---|---|
| What may a loss have taken? | Each value of the shard key is a range, the balancer is stopped, and the workload makes every move. The history then gives each range's possible owners at the kill. | Asking `locate`, which would let the server under test say what is excused. Keeping ranges still, which would leave out the moves. |
| When is a missing write excused? | If it began before the kill, in such a range, and the snapshot was taken after the kill began. | Excusing the whole range. That would hide a successor's lost write, and an earlier snapshot that is shown the emptied range. |
| When is `OutcomeUnknown` allowed? | For work that began before a loss was accepted. Not for an ID that had been called aborted, nor for one that committed in a group that is left. | Forbidding it for every aborted transaction: [those that nobody asked about are unknown by design](../bugs/lost-groups/bug-lost_group_calls_its_commits_aborted.md). |
| What if every group is lost in turn? | After each loss the drill reads all that is recent and asks for statuses, before the next takes that evidence. | Only a final read, which would have little left to judge. |

**Random losses did not catch f7cc7526**, which has two known wrong answers after a loss: 18 of them, with routers killed and paused and clocks jumping, found nothing (80004). A refusal spreads within a second,
and a fast clock within milliseconds, so the lost group is almost never the only one that knows. Two faults now arrange that with cuts, and no fail point.

- `lose-group-refusing` lets one router reach every group but the victim, and the others every group but a second. It gave two copies of a document at once (80006).
- `lose-group-ahead` cuts off the victim and one router, and sets their clocks ahead. Its first form set only the router's, and found nothing, since a snapshot session takes its time from the group that it reads.
  The probes stop meanwhile, or their drivers would carry that time to the other routers. The second form showed half of a transaction (80007).

## Runs

Every run that was made, each once and one at a time, with `cache_mib=128`, on 32 shared cores at a load of 20 to 135. Builds but f7cc7526's are `make quick`. "Clocks" is `--faketime` with jumps of up to 40 days.
80001 to 80005 were made before the two staged faults existed, and their readers chose a way to read by their number, not at random.

| Seed | Build | Groups, routers; workloads | Kinds of fault | Faults | Acknowledged | Result |
|---|---|---|---|--:|--:|---|
| 80001 | df27d097 | 4, 3; survive, availability | lose-group, -rough | 2 | 16,892 | holds |
| 80002 | f7cc7526 | 3, 2; batches, move; 25 s | none | 0 | 5,219 | **fails**, as it should: a batch ran out of order, in 2 of 1,754 transactions |
| 80003 | df27d097 | the same | none | 0 | 4,572 | holds |
| 80004 | f7cc7526 | 4, 3; survive; clocks; 170 s | lose-group-rough | 18 | 95,964 | holds, though that build has bugs |
| 80005 | b0a17a51 | the same; 200 s | lose-group, -rough | 23 | 137,206 | holds |
| 80006 | f7cc7526 | 4, 3; survive; 60 s | -refusing, and -ahead in its first form | 5 | 39,602 | **fails**, as it should: `two-copies` |
| 80007 | f7cc7526 | the same; 35 s | -ahead | 3 | 24,590 | **fails**, as it should: `half` |
| 80008 | b0a17a51 | the same; 180 s | -refusing, -ahead | 13 | 66,061 | holds |
| 80009 | fe1dea2a | 3, 2; survive, availability; 180 s | all four | 14 | 63,746 | holds |
| 80010 | fe1dea2a | 3, 2; all, batches, escrow, lookup, unique, many, order, advance, move; clocks | both storms, late-router, kill-router-and-primary, pause-primary, nasty-empty, kill-all | 7 | 158,701 | holds |
| 80011 | fab0b70b | 2, 2; survive; clocks; 170 s | lose-group, -rough | 17 | 92,836 | holds |
| 80012 | fab0b70b | 5, 3; survive; 200 s | -rough, -refusing, -ahead, storm, late-router | 11 | 84,856 | holds |
| 80013 | fab0b70b | 3, 3; all, batches, twins, cursors, rerun, split, names, births, move; `--ranged` | swap-group-kills, storm, cut-router, empty-disk, reboot-all, kill-group, replace-dead | 7 | 157,539 | inconclusive: 49 renames of the 50 wanted, at a load of 127; no violation |
| 80014 | 06b7e679 | 4, 3; survive, availability; 170 s | all four | 13 | 59,148 | holds |
| 80015 | 06b7e679 | 4, 3; all, batches, move; clocks | storm, late-router, kill-router-and-primary, cut-peers | 4 | 48,684 | holds |

The new builds lost a group 89 times, and gave no wrong answer. No limit on time was broken, so the load left no such verdict in doubt. The drill limits a loss's repair only by `--recovery-limit`.

## Seen, and no violation

- In `lose-group-ahead`, snapshots 10 and 55 minutes ahead were served and stayed whole (80012). Those 65 minutes or more ahead waited for the catalog, which they could not reach (80009), as [the guarantees](../../docs/reference/guarantees.md) say.
  So the rule that ends such a snapshot at a new epoch was not shown to be needed here.
- Once, in 80008, `addShard` with `acceptDataLoss` said that the new nodes "were not formed as one group", though all three were ready. Its repeat succeeded. The router may still have had a lost member's identity; that was not traced.
- A `moveChunk` that meets a loss can fail with "the cluster has no group", of a group that it has.
- 80008 and 80014 took 35 and about 60 s from the start of their last fault to the end of their first final read, where others took 10 to 20. A pass deletes its record, so the cause is unknown. The last round of statuses is the likely one.

**Not tried:** two groups lost at once, a cluster's only group, a loss during a drain or beside a backup, `restore --lost-group` under load, and a retryable write that is served while its claim replicas are down.
