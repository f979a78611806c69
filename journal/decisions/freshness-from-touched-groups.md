# Taking freshness from the groups that a transaction touches

*2027-01-08 · transactions · current*

**Problem.** [Every transaction probed every group](../bugs/clocks/bug-clock_jump_behind_a_cut_hides_a_write.md) as it began, so that its snapshot would cover all earlier writes whatever the clocks said.
At 2,000 writes a second on one machine, the median move took 9 ms with five groups and 20 with sixty.

**Chosen.** A group is asked only when it is used, and what is asked depends on the result (`router/src/operation/catch_up.rs`).

| The result | Needs |
|---|---|
| A write that matched, an insert, a shared increment, or a read that locked all that it could find | Proof that the primary still led. Only a document's latest version can be locked, so no time is needed |
| A plain read, a miss, a sorted match, or an error | The group's answer to a probe. If that is above the snapshot, the query is checked up to it, as it is when a snapshot moves |

If the check finds a change, the snapshot moves and the statement runs again. If the snapshot cannot move, the transaction is run again.

An earlier design, for commits of one round, had each primary remember the commit times of its prepares and check every statement itself. None of that was needed.
A commit now [tells every participant its time](ratify-every-commit.md) before it is acknowledged, so one number bounds all acknowledged writes. For the same reason joins did not change: they probe only their own collections' groups.

## Who confirms the primary

Both were built. With a probe, the primary asks a backup and then answers, which is two round trips. Or the router asks a backup itself, beside the write, and compares the two replies' digests of the term, the membership and the disk generations.
The term alone would not do, since a machine that has been replaced still gives its old one. A backup that differs, or is 5 ms late, is replaced by a probe, and the other is asked next time.

`waybill-sim --busy-item 20,189`, with round trips of 1 ms, one run each. All three claim an ID before the first statement and again at the commit.

| | Median at 20 moves/s, ms | Median at 189 | p99 at 189 |
|---|--:|--:|--:|
| Probing every group | 17.4 | 24.8 | 134 |
| Probing each as it is used | 18.8 | 43.5 | 242 |
| **Asking a backup** | 17.4 | 27.1 | 162 |

The probe's second round trip is spent with the busy document held, so it lost. It remains as the way out, and for reads. The rest of the gap to 134 was not traced.

## What it gains

`waybill bench` for 5 s on 20,000 documents, with the `quick` build on 32 cores, three times each, alternately. The host took processor time from some runs, so each cell has the best run and then the median.

| | Before | After |
|---|--:|--:|
| Median move at 2,000 writes/s, five groups, ms | 9.0, 9.3 | 9.1, 10.3 |
| The same, sixty groups | 19.9, 24.8 | 12.6, 15.9 |
| Writes per CPU-second at that rate, five groups | 529, 517 | 524, 487 |
| The same, sixty groups | 173, 159 | 251, 226 |
| Flat out, sixty groups | 223, 207 | 347, 330 |

Five groups gain nothing: a move touches three of them, and each question wakes a backup. `costs.rs`, among the router's tests, finds the same requests at 5, 60 and 300 groups.
Sixty idle groups still take 0.6 to 0.8 of a core, of which the event loops are 0.44 and the watchdogs 0.09. Under load nearly half of the servers' time is the kernel's.

## Readers

A late answer covers later writes too, so a slow reader of two busy documents would nearly always be run again. So a router notes, for each kind of first request, whether any of the last eight such transactions went on to need another group's answer.
If so the next probes *early*: every group if there are at most eight, and otherwise the eight where checks have last found changes. A second rerun probes them all, so that it ends.

In one run of the wide schema on sixty groups, on a shared machine, none of 197 transactions that only read was run again. The main job's other snapshot reads are no transactions, and never probed.

## Wrong guesses

- Moving the snapshot just above the answer is enough for safety, and lets more transactions through. But `a_snapshot_catches_up_with_a_group_that_its_router_was_not_hearing_from` expects the conflict that a move to the group's present finds, so that move stayed.
- The probe had also told a router of a new epoch before its first statement. Without it `after_the_loss_of_most_claim_replicas_…` got a needless rerun. A first statement now waits for the answers if its group has no primary, or if the router's time has leapt.

## Tests

The model `freshness` breaks without any one of its eight rules. The simulator's scripts `late_read`, `late_miss`, `late_locking_read` and `deposed_primary_in_a_transaction` each catch one rule of the code.
The router's stories are in `freshness.rs`. The scripts `replaced_backup` and `backup_under_a_reused_name` have an old machine answer beside a deposed primary, and get a stale document if the digest has only the term. `restarting_backup` has one on an old disk.
