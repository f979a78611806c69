# Ratifying every commit across groups

*2027-01-08 · transactions · current*

**Problem.** With [one round](commit-rounds.md), the groups that outlive a loss look the same whether the lost vote was yes or no. They had to presume yes, or
[abort what had been acknowledged](../bugs/lost-groups/bug-lost_group_aborts_an_acknowledged_transaction.md). Each way in which a client could tell that the presumption was wrong got a patch:
[musters and footholds](../bugs/lost-groups/bug-lost_refusal_commits_half_of_a_transaction.md) for moves, a refusal that was spread before it was reported, a group that aborted last,
and [a second round for changes of shard key](../bugs/lost-groups/bug-lost_refusal_copies_a_document.md). An ordinary delete and insert could still leave two copies, and no patch was found for that.

**Chosen.** Every commit across groups takes the second round. Once all the votes are in, each group logs a *ratification*: that all had prepared, and the commit time.
Nothing is applied or reported before every group has. After a loss, a prepared transaction commits if any group that is left has ratified it, and otherwise aborts.

| Option | Why not |
|---|---|
| More patches on one round | Any two transactions that conflict in the lost group can show its refusal. |
| An operator settles each one | An acknowledged commit would keep its locks and lose its status. A rough trial failed 26 fault tests. |
| One group logs the decision | That group can be the one that is lost. |

## What it costs

`waybill-sim --busy-item RATE --round-trip-us R`, one run each, in simulated time. The rounds before the reply are as many as before, but `Foretell` was one round trip to a primary, and `Ratify` is also one to its backups and a sync.
A busy document is held for that much longer. "After" also has [epochs](epochs.md), which send nothing until there is a loss. Real processes were not measured.

| R, ms | Offered a second | Before: moves/s, p50, p99 ms | After |
|--:|--:|---|---|
| 1 | 100 | 100, 17.2, 40.6 | 100, 18.8, 57.1 |
| 1 | 200 | 200, 20.8, 87.9 | 200, 26.4, 132.8 |
| 1 | 300 | 291, falls behind | 261, falls behind |
| 1 | 400 | 305, falls behind | 269, falls behind |
| 0.3 | 100 | 100, 9.1, 17.5 | 100, 10.2, 21.8 |
| 0.3 | 400 | 400, 12.5, 65.3 | 398, 25.4, 148.9 |

So the busiest item loses about 12% of its capacity. It was taken whatever the cost, as the only known end to the wrong answer.

## What the time in the ratification gives

The first plan only moved `Foretell`, which told the earlier voters the commit time without logging it, into the second round. But a time that is *logged* outlives the group whose vote it was.
So the groups that are left commit at the true time, where they used to guess a later one and refuse reads in between. That closes the first story of
[the read that saw half](../bugs/lost-groups/bug-read-sees-half-across-a-loss.md), however far ahead a clock is: the lost group prepared above every read that it had answered. That page had argued that nothing could, which was so only of one round.

## What went, and what stayed

| | | Why |
|---|---|---|
| Musters, footholds, `note_abort` | Gone | A transaction that a donor dropped was never ratified. |
| `aborts_last` | Gone | One refusal is final, wherever it is. |
| `Foretell` | Gone | `Ratify` raises the same bound and the same ceiling. |
| Spreading each refusal | Gone | A group that has refused never prepares, so nobody ratifies. An abort is reported on the first refusal. |
| `confirm_abort` | Stays, for two cases | A successor refuses whatever its predecessor had voted for. And a prepare of format 29 would still commit if its refusal were lost. |
| The ledger's vetoes | Stay | They are no part of deciding. They let a status be `aborted` after a loss, where it would be unknown. A refused seal and an abort now leave them, as the spreading did. |
| Abstaining | Stays | Format 29's prepares and ledgers need it. A ratified transaction with no write left could be called committed, and is still called unknown. |
| A group that votes first | Stays | Safety no longer needs it. But a fault test shows that it keeps the other groups' locks free while that one elects, and without it they would be frozen. It costs such commits a third round. |

## Format 29

Prepare records keep their form, with two fields that are no longer filled. A ratification's row was `true`, which decodes as `Ratification::Untimed`. Musters' rows are left unread.

A record without `needs_ratifying` may have been acknowledged. With no loss it is settled as any other, and ratified on the way. If a group is lost first, it counts as ratified, and commits at a guessed time as before.
So format 29's wrong answer remains for it, and musters no longer narrow that. It takes a transaction that was in doubt when the old build stopped, and a group that is lost before the new one has polled it, which it does at once.
To abort it instead would lose acknowledged writes.

## Tests

`crates/router/tests/router/ratified.rs` has a story for each of the rules in `Rule::FOR_LOSSES`, which must fail when that is switched off, and stories for format 29's rows. The simulator loses no group for good, so it cannot catch these.
The model `loss` has the second round, and breaks without any one of its seven rules. It no longer breaks if a write-off leaves open transactions alone. `wrecks` passed seeds 1000 to 2199. The tests that had to change are in [changed-tests.md](../reviews/changed-tests.md).
