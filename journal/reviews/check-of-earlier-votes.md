# An independent check of earlier votes, patience and cheap statuses

*2027-01-08 · transactions · record*

It covers [earlier votes, digests and cached claims](../decisions/handing-on-sooner.md), [patience](../decisions/patience.md), [cheap statuses](../decisions/cheap-statuses.md),
[receipts on demand](../decisions/receipts-on-demand.md), claims to all five, and the nonce that begins a history of changes. No lost data or wrong answer was found.

## What broke

**One outage made the next spread further.** The transactions that it had held up collect their votes all at once, and 41 of those raised patience to its most, though commits were quick again.
A follower's vote then waited 1,060 ms behind a stuck write, with its other documents locked, where promise 5 says about 0.2 s. Votes must now stay slow for 250 ms first.
The simulated overload passes 92 moves a second with 4.3 reruns in 100, against the 93 and 3.8 on record.

While many of a group's commits really are slow, as with one slow group, that wait is still up to a second. That is a weaker promise, which the guarantees had not said, and now do.

## What held

| Staged | Where |
|---|---|
| A write in several slices, two acknowledged followers and a later write, with an election before the decision and another at each of twelve moments in it. Streams' order and images, and reads at each step's time | `followers.rs`, in the router |
| The same beside a count, an index build, a move, a drop and a rename. A write that changes the shard key, or deletes. A follower's other documents | The same |
| Digests against collations, repeated fields, arrays, `$or`, `$nor`, `$expr`, `$jsonSchema` and 300 fields | `prepared.rs`, in the shard |
| Claim replicas that leave a primary and come back to it | `claims.rs`, in the shard |
| The promises drill on real processes, before the fix: seed 4101, 24 kinds of fault, with escrow, skew, status, inc, availability, streams, backup, move, build and pages | It held |
| Seed 4102, with three lost groups | No violation, but **inconclusive**: a probe's commit was lost, and its driver's two minutes of retries left the last quarter idle. It was not run again |
| Seed 4103, after the fix, with five kinds of fault and the first six of those workloads | It held |

**Only read:** followers beside format 29's prepares (those have no time, so nothing votes early), kept pages and reads on backups; digests under views, capped collections and time series (they screen the very filter that would be tested);
cheap statuses with restores, removed groups and users; the nonce; and a row of receipts that must come from the disk.

## The tests that changed

- **`test_index_faults.py`, with four times the documents: as strict.** The old one was wrong, since a build that ends before the last kill fails it though nothing is amiss. The faults, seeds and assertions are the same, it still fails unless
  the build is running at the last kill, and the same 180 s now cover more work. One write is a quarter as likely to meet the slice being built, but there are four times the slices. It is still a race, which a far faster build would lose again.
- **The counts of requests in `anchors.rs`: as strict.** They are still exact, and the same for 5 groups and 300.

## The arguments that no fix exists

Each of [the known issues](../../docs/known-issues.md) that loses data, answers wrongly or gives an ID two fates has one.

| Issue | Checked independently |
|---|---|
| [A machine restored with its memory](../bugs/limits/bug-machine_restored_with_its_memory.md) | [Earlier](check-of-batches-drains-and-disks.md#arguments) |
| [A write that is called aborted](../bugs/lost-groups/bug-unseated_write_is_called_aborted_after_a_loss.md) | [Earlier](check-of-two-rounds-and-epochs.md#the-arguments-that-no-fix-exists) |
| [Format 29's lost refusal](../bugs/lost-groups/bug-one_round_prepare_meets_a_loss.md#why-the-rest-cannot-be-fixed) | Here |
| [A write that takes a transaction's number](../bugs/retries/bug-retryable_write_takes_a_number_without_its_seats.md) | [Earlier](check-of-two-rounds-and-epochs.md#the-arguments-that-no-fix-exists) |
| [A commit that is called aborted](../bugs/lost-groups/bug-id_used_again_after_a_loss_is_called_aborted.md) | [Earlier](check-of-two-rounds-and-epochs.md#the-arguments-that-no-fix-exists) |
| [A refused ID that commits](check-of-two-rounds-and-epochs.md#why-a-refused-id-can-still-commit) | [Earlier](check-after-the-restructuring.md) |

**Format 29's is sound.** The two runs leave the same disks, and those were written by a release that cannot be changed. Its own test shows that it reported no refusal that only one group held, so a commit contradicts nothing that a client was told.
The argument leaves out two ways, and neither helps. `OutcomeUnknown` can be a status, but the documents must be one thing or the other, or stay locked for good. And refusing to upgrade such a store leaves it to the old build, which presumes the same.

The other five were read again, and reservations and anchors add no witness to their histories. The two about a false `aborted` show that no answer keeps every promise, and not that a false one is forced:
`OutcomeUnknown` for every ID that nobody has heard of would be true, but would break promise 4 and a fault test.
