# A recorded check of the core: collections under partitions, mixed transactions, retries and clocks

*2027-01-09 · operations · record*

An independent check of 2db754cf, by a model, in about an hour on a crowded machine. Every run used the unchanged program, as separate processes.
It saw no lost write and no wrong status. It found two minor bugs, both also in 0.3.0.

## Finds

Each repeated, and its control passed.

| Script | What happens | Breaks |
|---|---|---|
| `transactions_upserts_of_one_id_race_under_the_commands_collation` | Two transactions upsert the `_id`s `ada` and `ADA` with a caseless collation on the command, and both insert. With that collation as the collection's default, or outside transactions, they meet. It is a kind of write skew, so narrowing the promise would also do | P20, as worded |
| `fast_clock_makes_a_young_cursor_fail_after_moves` | One router's clock is three days fast, so a collection forgets all but its last 256 moves. A cursor that is seconds old fails (175). This was a lead of the last check | P63 |

## The project's own loads

Counts are of successful operations.

| Seed of `promises` | Faults | Size | Result |
|---|---|--:|---|
| 41201, 16 workloads | All 24 ordinary ones, and both storms | 412,619 | Held. A single fault's longest outage was 1.4 s |
| 41202: names, births, creates, twins, batches, escrow, skew, split, cursors, streams | Storms, late routers | 63,974 | No violation; inconclusive for too few `creates`. The machine's disk filled up meanwhile |
| 41210: births, creates, names, with a floor of 20 | The same | 30,761 | Held |
| 41204, 41209: survive | 19 lost groups | 142,603 | Held |
| 41205, with expiry | Clocks a day out, storms | 201,746 | Held |
| 41206, `--five --ranged` | Jumping clocks, storms, all killed | 144,651 | Held |
| 41207: rerun | Storms, a late router | 20,221 | Held |
| 41208: bulky, zones | Full disks, storms | 66,056 | Held |
| 41211, `--shard-late` | Groups swapped, a rolling restart, storms | 263,733 | Held |
| 41213, 41214, 41215: backup, archive, restore, with floors of 3 to 5 | Storms | 117,317 | Held |
| 41216, with reports | A cut of 90 s, an old disk with its mark | 102,710 | Held |
| The recorded check of newer features, 41203 and 41212 | 41 mixed; clocks days out in the second | 53,154 | Held |
| `coordinator-loss`, 3 groups, 200 writes a second | A router dies | 10,000 in flight | Held; all settled in 1.0 s |
| `prepared-failover`, likewise | A primary dies | 3,000 prepared | Held; all settled in 0.6 s. A first run was stopped by the check's own limit of 150 s; the second took about that long |

## Loads written for this check

Only the judge of mixed transactions was tried on a wrong premise, and it then objected.

| Load | Faults | Size | Result |
|---|---|---|---|
| Three clients create, drop, rename, shard, move, index, validate, `$out` and write a few names, and later make views of them. A search looks for one order that explains every answer | 135 cuts, pauses and kills; wrong clocks in one run; 10 groups swapped | 3,685 histories; over 1,500 unknown outcomes | Held. One was flagged: a listing showed a collection whose first insert was still under way, which nothing forbids |
| Transactions of 22 kinds of statement, each replayed on the stream's history to find its one snapshot. Plain, collated and time series collections, beside moves and index builds | 175 faults; wrong clocks in one run; 17 groups with 22 drains in another | 112,000 commands or transactions, and 31,000 that aborted | Held. Over 1,000 increments were shared, and as many updates deferred |
| Six racing upserts, over shard keys, collations, spellings and commands | 58 faults; moves | 8,455 races | The first find; otherwise held |
| Retryable writes sent again, or twice at once, across drops, renames, sharding and new kinds of collection | 77 faults; 8 groups swapped | 12,903 repeats | Each got its first answer, and changed nothing |
| Global indexes on 17 groups against an unsharded copy, with hints, collations and odd values | Moves | 4,500 commands; 2,303 narrowed reads | Agreed. Two transactions were aborted (251), probably by a build |
| A global index's fill that resumes: plain, collated, clustered and time series | Its router killed | 420,000 documents each | It resumed, and 1,500 samples of each were found |
| Expiry, with changes of lifetime, while the catalog grows and shrinks | One machine's clock at a time; 40 cuts and pauses | 89,251 expiries; 4,103 fresh dates | None was early, or by an old lifetime |
| 24 growths and 24 shrinks | One fault in each: old or empty disks, reboots, kills, cuts | 27,145 writes | Held; no write failed. Four `grow` commands ended when their nodes were killed |
| 2,600 clients overload one group, until it answers 462 | 7 failovers | Over 12,000 writes and commits | Every count was right. Another group's writes took under 0.1 s. 170 clients had no success in the minute |
| 55 ways for a statement to fail; single probes of P12, P26, P41, P62 and P75 | | | Held |

Faults of the check itself: two runs of the fill killed the router too early or too late to test resuming, and a third stopped when the machine's disk filled up.

## The promises

"Held" means that no violation was seen in these runs, which may cover only part of a promise.

| Verdict | Promises |
|---|---|
| Broken, narrowly | P20, P63 |
| Held | P1–6, P8, P10–19, P21–25, P27–35, P40, P42–44, P46, P52–54, P56–60, P62, P64–65, P68–73, P75–78, P87, P91–96, P98, P100, P102–103, P111, P113, P125 |
| Held in a small part only | P7 (at a low rate); P26 (unsigned times); P41 (routers); P50 (two replacements); P61; P74 (groups were not counted); P79–81 (matches); P88–89; P104; P106. P10 had no real power cut |
| Not judged | P9, P36–39, P45, P47–49, P51, P55, P66–67, P82–86, P90, P97, P99, P101, P105, P107–110, P112, P114–124, P126–148 |

## Leads, only read or not tried

- The second find should also fail a running backup or a snapshot session, since they rest on the same record.
- A leap of cluster time makes live routers' lists of kept sessions look dead (`look_for_refreshes`), so a `refreshSessions` might be missed.
- A catalog's primary keeps a dead member's last clock reading for good. If that was fast, a second fast machine might expire documents early, though only one is wrong at a time.
- Old disks of members 4 and 5; vouching; and losses beside views and global indexes.
