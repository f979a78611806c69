# A recorded check of the core: changes of size, global indexes, wrong clocks and power cuts

*2027-01-09 · operations · record*

An independent check of 9fbb3a5f, by a model, in about an hour on a crowded machine. Every run used the unchanged program, as separate processes.
It found three bugs. One loses data with no fault, and is new since 0.3.0.

## Finds

Each repeated, and its control passed.

| Script | What happens | Breaks | In 0.3.0 |
|---|---|---|---|
| `aborted_index_stays_if_another_router_looked_first` | Another router reads a name between a transaction's `create` and its `createIndexes`, and then inserts. The transaction aborts, but its indexes stay, and a TTL one deletes the acknowledged insert. It came with 77db188a | P23, and so P1 and P2 | No |
| `called_off_growth_goes_on_when_its_members_are_restarted` | Members 4 and 5 are removed before they have begun to copy. Restarted on their own directories, they join again and vote | P54 | Yes |
| `status_hides_the_member_that_an_interrupted_replacement_needs` | After reboots early in `cluster replace`, the status omits the old node. Starting every listed node and repeating the command leaves the group down. It concerns only the launcher | P50, P143 | Yes |

The project's own `creates` workload met the first, three times in one run. The same order of commands also affects reads: through the router that
looked first, a hinted `find` of the uncommitted collection fails (2 or 238) where it should find nothing. A fix should cover that too.

## Runs

Counts are of successful operations. "Own load" was written for this check. It records each command and reply, and judges transfers and their statuses,
retried increments that change shard keys, racing upserts under a collation, reads by a global index, expiry, and changes to collections. Its judge was not tried on a spoilt record.

| Run | Faults | Size | Result |
|---|---|---|---|
| `promises` 9101, 16 workloads | All 24 ordinary ones, and both storms | 351,420 | Held. A single fault's longest outage was 1.3 s |
| 9102: names, births, creates, twins, batches, escrow, skew, split, cursors, streams | Storms, late routers | 58,794 | **Broken:** `births/indexes`, the first find |
| 9103, then 9111: survive | 7, then 5 lost groups | 53,632; 31,377 | Inconclusive, by the idle last quarter that its README describes; then held |
| 9105, with expiry | Clocks a day out, cuts | 158,896 | Held |
| 9106, `--shard-late` | A group swapped, a rolling restart, cuts | 66,186 | No violation; inconclusive for too few renames |
| 9107, `--five --ranged` | Jumping clocks, storms, lost and old disks | 49,767 | The same |
| 9108: rerun | Storms, late routers | 10,532 | Held |
| 9109: backup with archive | Storms, all killed | 27,359 | Exit 1: 30 backups were refused, each while the archive workload was restoring. The manual says so; the README should bar the pair. Nothing else was wrong |
| 9110, with zones | Full disks, cuts | 32,606 | Held |
| 9112: restore | Storms | 6,985 | Held |
| 9113: folds, escrow | Storms | 17,101 | No violation; inconclusive, since nothing was folded |
| The recorded check of newer features, 9104 | 21 mixed | 12,454 | Held |
| `power-cut` on ext4, direct and buffered | 12 rounds | 26,443 | Held |
| Real power cuts of all nodes, up to 2.2 s after a `grow` or `shrink` began | 22 cuts; some will have come after the change ended | 24,493 | Held |
| Own load: 40 growths, 54 shrinks (16 to call a growth off), 20 replacements | Kills, reboots, pauses, cuts, 19 emptied disks | 12,537 transactions; 1,268 races of upserts | Held |
| Own load on 17 groups, with 9 swaps and 22 rebuilds of a global index | 51 kills, pauses and cuts | 19,950 indexed reads; 1,184 races | Held |
| Own load of expiry, with dates stored in 11 ways | One machine's clock at a time, from 54 years slow to 79 fast; kills, cuts | 8,130 expiries | None was early |
| Own load of changes to collections, each audited | 53 cuts, some of many seconds; clocks in one run | 11,850 commands | Held. Only 12 had an unknown outcome, so that path is thinly covered |
| Global indexes on 16 groups, against an unsharded copy | None | 130 collections; 8,781 narrowed reads | Agreed |
| The same commands through one router and through three | None | 1,007 sequences | Two differed, both in the first find's order of commands |

Faults of the check itself: two runs with replacements stalled, one on a node that the check had left running, and one in the way that became the third find.
A first run on 17 groups stopped on a bug in its script. Seven differences between pages were only ties under a collation, and 43 refusals of `$out` came from the check's own invalid documents.

## The promises

"Held" means that no violation was seen in these runs, which may cover only part of a promise.

| Verdict | Promises |
|---|---|
| Broken | P23, P50, P54, P143. P1 and P2 only through the first find |
| Held | P3–5, P10–11, P13–15, P17–22, P24–25, P27–35, P40, P42–44, P46, P52–53, P56–60, P63–65, P68–73, P76–78, P87, P91–96, P100, P102–103, P111, P113, P125 |
| Held in a small part only | P74 (reads were narrowed, but groups were not counted); P79–81 (matches, not scores); P104 (12 backups); P106 (`--drop` into the same groups) |
| Not judged | P6–9, P12, P16, P26, P36–39, P41, P45, P47–49, P51, P55, P61–62, P66–67, P75, P82–86, P88–90, P97–99, P101, P105, P107–110, P112, P114–124, P126–142, P144–148 |

## Leads, only read or not tried

- A clock that jumps over 48 hours ahead makes a collection forget all but its last 256 moves (`forget_past`, in `catalog/src/moves.rs`). That could fail a young cursor.
- `shrinkGroup` succeeds at once if members 4 and 5 have not been seated yet, and does nothing to stop them.
- Power cuts on XFS, and during a replacement.
- A global index's fill that resumes, which takes over 200,000 documents.
- Vouching; restores after a loss; folding; and the `bulky` workload.
