# One fate for each transaction ID

*2027-01-05 · transactions · current*

**Problem.** Only the router that ran a transaction, and the groups that voted on it, knew of its ID. So two routers could each run
[a part of it](../bugs/transactions/bug-parallel_statements_through_two_routers_half_commit.md), one could [commit what another had refused](../bugs/transactions/bug-transient_error_then_half_commits.md),
and a replay could [commit it again](../bugs/retries/bug-one_transaction_id_commits_twice.md). An ID needs an arbiter, and one group cannot be that:
its election would hold up transactions in all the others.

[Anchors](anchors.md) have since taken the second claim off the main path.

## Seats and claims

A session's hash picks one of 64 buckets, and each bucket has five *seats*. A seat keeps one row for each session: its highest
number, and which attempt has it. A router *claims* the ID twice, before its first statement and before it seals, and goes on with
three grants. Seats neither vote nor keep outcomes, so ballots, prepares and ledgers are as they were.

| The row has | It becomes | Ruling |
|---|---|---|
| nothing, or a lower number | this attempt's | granted |
| a higher number | unchanged | passed |
| this attempt | committing, if that is asked | granted |
| another attempt, committing | unchanged | committing |
| another attempt, or a refusal | a refusal | refused |

A router that must fail a statement of an ID that it has not won is a *rival*. It claims with an attempt that it never runs, and
answers after any three rulings. Unless one is *committing* or *passed*, those three seats will never grant a commit, which
leaves two, so `TransientTransactionError` is true. With fewer than three it closes the connection, which promises nothing.

A retryable write [claims once](../bugs/retries/bug-retryable_write_takes_a_transactions_number.md), as if it were committing. Status queries and a router's own transactions do not claim.

## Where the seats are

| Data groups | 1 | 2 | 3 | 4 | 5 or more |
|---|---|---|---|---|---|
| A bucket's seats | 5 | 2, 2, catalog 1 | 2, 2, 1 | 1 each, catalog 1 | five groups, spread evenly |

One catalog document lists them, but no answer rests on it: a claim names no seat, and a group rules for whichever are open in it.
A router that misses one reads the document again, and asks every group if the catalog is silent.

Quorums never change. A seat *moves*: the document numbers the move, the donor closes the seat, a router copies its rows, and the
recipient opens it. A group heeds a step only if its number is above the seat's there. Each bucket moves one seat at a time, and only
between groups that answer. `addShard` moves seats before the group takes data, and a removal before the group closes. Any router
finishes a move that has stood still for two seconds.

A group that is short of disk or memory declines a claim, unless the router has found that it cannot do without it.

## Simpler designs that fail

- *One claim, at the start.* Once it is won, a second router's refusal can stop nothing, and the rest still commits.
- *One claim, at the commit.* Both routers have already said `ok` to parallel statements, so half commits.
- *Three seats.* The script `lost_keepers` commits with two of four groups down, as promised. That takes five.
- *Binding a session to a router.* Drivers pick a router for each transaction, and the old one must still be stopped by a quorum.

## What it costs

- **Speed.** Each transaction gains two replication rounds, one of them with its locks held, and ten small logged rows. Reads
  send nothing more, and nor did writes when this was measured. The table compares the builds before and after with `waybill bench`: five groups on one
  32-core machine, without the branch profile. Each figure is the median of three runs of 8 s, with their range.

  | | Before | After |
  |---|--:|--:|
  | Main job at 10,000 writes a second: median move, ms | 7.6 (5.9 to 9.5) | 10.6 (10.6 to 13.8) |
  | The same: writes per processor-second | 1,520 (1,493 to 1,556) | 1,388 (1,373 to 1,409) |
  | Main job flat out: writes a second | 17,304 (14,181 to 19,756) | 16,038 (11,754 to 16,682) |
  | The same: writes per processor-second | 1,943 (1,764 to 2,063) | 1,700 (1,484 to 1,705) |
  | `hot`: moves a second | 11,282 (10,431 to 11,872) | 9,374 (5,446 to 9,385) |
  | `contended`, 16 clients: moves a second | 321 (312 to 362) | 221 (162 to 233) |

  So a move takes about 3 ms longer, the main job needs 10 to 15% more processor time, and a document that transactions read and
  then write passes a third fewer. The figures in [performance](../measurements/earlier-builds.md) and [scale](../measurements/scale.md) predate this.
- **Availability.** Two runs that hear from no common group cannot exclude each other, so no design outlasts any number of silent
  groups. This one outlasts any one, and from four data groups on any two. Before, a transaction needed only its own groups.
  A moving seat counts as down, so with up to three groups an election can delay a bucket until the copy ends.
- **Space.** Each session that ever runs a transaction or a retryable write leaves five rows of about 40 bytes, for good, and a seat that moves leaves its rows behind.
- **Format.** There are new messages, two new kinds of row, and a new catalog document.

## What it does not do

- A retryable write that three seats do not answer can still take a transaction's number, in a group that never heard of it. The ID's status stays permanent.
- Seats are not backed up, so a restored cluster [refuses a replay by its outcomes](../bugs/backups/bug-restored_transaction_commits_again.md) instead.
- Vouching for an old disk, or adding a wiped group again, gives up claims along with other writes. If it gives up a seat, routers
  open that again as it is, and they close one that it has forgotten giving away. Each takes about a second from the first claim that shows it.
  A catalog that has forgotten moves is given its document back by any router that has read the later one.

## How it is checked

`model/src/claims.rs` and `seats.rs` [exhaust](model-checking.md) the two protocols, each alone. The simulator's `STRAY_SEEDS` run them
together, with clients that share IDs, send their commands to any router and commit after failures, while groups come and go. Those
seeds fail if either claim, the closing of a seat or the copying of its rows is switched off.

After the roll call and the claims of retryable writes were added, the `promises` drill was run once with each of these, on four groups. All held. They were made by
the author of those changes, so they are no independent check.

| Seed | Workloads and faults | Faults | Acknowledged |
|---|---|--:|--:|
| 9201 | as when it failed | 0 | 45,304 |
| 9206 | as when it failed | 11 | 66,726 |
| 9239 | as when it failed | 9 | 51,950 |
| 28002 | inc, register, lookup, queue, availability, status, split, move; storm, kill-group, late-router, pause-primary, swap-group | 6 | 410,414 |

Seed 28001 came between the two changes. It ran rerun, order, advance and others while clocks jumped and groups were added and removed. It held, and no read
was seen to miss another driver's earlier write.

**An independent check** then made these runs, on a machine at a load of 70 to 120. The first three seeds have the settings that failed at 59a52e3, and that
commit's checker. The others add and remove groups under `rerun`, with the checker that fails a stale transaction. None found a violation.

| Seed | Commit | Faults | Acknowledged | Result |
|---|---|--:|--:|---|
| 9206 | 188b3b3, c4a26f6 | 10, 11 | 27,337, 46,919 | holds |
| 9239 | 188b3b3, c4a26f6 | 9, 10 | 25,963, 40,531 | holds |
| 9201 | 188b3b3, c4a26f6, c4a26f6 | 0 | 13,123, 17,646, 19,316 | inconclusive: `rerun` held, but `many` committed 32, 42 and 46 of the 50 transactions that it needs |
| 28101: four groups, clocks, global indexes | c78369b | 7 | 278,942 | holds |
| 28102: three groups, full disks | 188b3b3 | 7 | 92,227 | holds |
| 28104: two groups, clocks, global indexes | 188b3b3 | 5 | 51,735 | holds |
| 28105: four groups, clocks, global indexes | c4a26f6 | 5 | 59,602 | holds |

The last run of 9201 was made beside one of 8d0580a, which held with 28,171 operations. Two in five of those transactions failed on both. So on a starved
machine that mix now gets about a third less done. That is one pair of runs, and takes in every change between the two commits.
