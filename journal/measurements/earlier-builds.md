# Five groups against MongoDB 6, and what the fixes cost

*2027-01-05 · speed · record*

This was the manual's page on performance, as far as `f7cc7526`.

Waybill with five groups, against MongoDB 6.0.5, on [the main job](../../benchmarks/README.md). **MongoDB here is one unsharded replica
set**: it never runs two-phase commit, while every move on Waybill crosses groups (two in 21% of moves, three in 56%, four
in 22%). Every commit is synced on a majority, every server process is counted, and Waybill gave no wrong answer.

In short runs Waybill meets the five targets, and the gate for a killed primary. **It misses
the p99 of 25 ms over [ten minutes on data beyond the cache](#ten-minutes-on-data-beyond-the-cache)**, which is the run
that a headline needs, and [with the busiest item at its full rate](#the-busiest-item-and-moves-over-a-network). It met
[the other gates](#the-gates) in one run of two.

The machines were virtual, with 32 cores, 125 GiB and one disk, and all servers and the load generator shared one. The tables of targets and gates
are of `f98e6bb`, on Intel Xeon cores. Sections that name no commit are of `15a714c`, or with † of `520dcf3`, on AMD EPYC cores; their runs are in
[performance/15a714c.jsonl](performance/15a714c.jsonl). [The commands](#reproducing-it) are at the end.

## What the fixes since 59a52e3 cost

**Every other figure on this page is from before these fixes.** A transaction now [claims its ID](../decisions/one-fate.md) twice, which is two
more replication rounds, and [its snapshot moves less freely](../bugs/limits/bug-lost_update_after_limited_cursor.md). The fixes were measured together.

**In all, they cost about a third of the writes per CPU-second, and a move takes a little over twice as long.** The two builds ran alternately through MongoDB's own Go driver, with five groups on 32 AMD EPYC cores:
`make bench ARGS="--systems waybill --parts stock --rounds 1 --seconds 10"`. Every run is given, in order. The host took more from the first two runs of `59a52e3` than from any other, so the medians, if anything, understate the cost.

| | `59a52e3` | `49cd659` | Change in the median | In the third pair |
|---|--:|--:|--:|--:|
| Main job flat out, 128 clients: writes/s | 15,818; 15,674; 18,761 | 11,818; 11,663; 13,135 | −25% | −30% |
| The same: writes per CPU-second | 2,074; 2,112; 2,341 | 1,370; 1,361; 1,495 | −35% | −36% |
| The same: move p99, ms | 17.8; 15.6; 12.9 | 22.5; 22.9; 20.6 | +44% | +60% |
| Main job at 3,000 writes/s: median move, ms | 4.67; 4.93; 4.48 | 11.5; 10.2; 9.98 | +118% | +123% |
| The same: move p99, ms | 7.52; 7.78; 7.46 | 15.7; 14.5; 14.5 | +93% | +94% |
| `hot`: moves/s | 8,130; 8,857; 9,538 | 4,915; 5,377; 5,223 | −41% | −45% |
| `contended`, 64 clients: moves/s | 345; 344; 401 | 227; 257; 238 | −31% | −41% |
| CPU-seconds that the host kept the four runs waiting | 18; 15; 1 | 2; 2; 1 | | |

### On the way there

Five groups on an idle machine with 32 AMD EPYC cores, the two builds alternately, three runs each of
`waybill bench --seconds 10 --docs 20000`. Each figure is the median, with the range. No run had a failure or a wrong answer.

| | `59a52e3` | `9b68382` |
|---|--:|--:|
| Main job at 5,000 writes/s: median move, ms | 3.8 (3.6 to 3.8) | 7.2 (6.9 to 7.3) |
| The same: move p99, ms | 6.6 (6.3 to 6.8) | 10.3 (10.0 to 11.3) |
| The same: servers' CPU-seconds | 43.5 (43.4 to 43.9) | 52.3 (51.7 to 53.0) |
| Main job flat out, 128 clients: writes/s | 22,873 (22,196 to 24,133) | 19,548 (19,141 to 19,802) |
| The same: writes per CPU-second | 2,450 (2,412 to 2,634) | 1,922 (1,877 to 1,965) |
| `hot`: moves/s | 16,525 (16,078 to 17,032) | 10,867 (10,627 to 10,926) |
| `contended`, 16 clients: moves/s | 516 (435 to 560) | 273 (261 to 282) |

**Later fixes cost more again**, above all each transaction's [freshness probe](../bugs/clocks/bug-clock_jump_behind_a_cut_hides_a_write.md) and each retryable write's
[claim](../bugs/retries/bug-retryable_write_takes_a_transactions_number.md). They were measured in the same way, on another day. The host was crowded during the first run of `8d0580a`,
which gave all of its worst figures. The freshness probe's cost grows with the cluster: at 60 groups it alone takes 27% off the writes per CPU-second.

| | `8d0580a` | `b1cf79c` |
|---|--:|--:|
| Main job at 5,000 writes/s: median move, ms | 7.4 (7.4 to 7.8) | 9.9 (9.6 to 10.7) |
| The same: move p99, ms | 11.1 (10.6 to 12.9) | 15.8 (14.0 to 26.0) |
| The same: median update, ms | 1.8 (1.8 to 1.9) | 3.8 (3.6 to 4.1) |
| The same: writes per CPU-second | 946 (901 to 963) | 832 (795 to 875) |
| Main job flat out, 128 clients: writes/s | 20,245 (14,198 to 20,315) | 14,676 (14,132 to 15,192) |
| The same: writes per CPU-second | 2,015 (1,542 to 2,030) | 1,532 (1,491 to 1,604) |
| `hot`: moves/s | 10,848 (9,445 to 11,069) | 8,845 (8,660 to 8,944) |
| `contended`, 16 clients: moves/s | 251 (224 to 257) | 227 (223 to 256) |

**Through MongoDB's own Go driver**, the two builds ran alternately, three times each: `make bench ARGS="--systems waybill --parts stock --rounds 1 --seconds 10"`.
The host was crowded, and took up to 162 CPU-seconds from a run, so every run is given, in order. The third pair was the quietest. None had a failure.

| | `59a52e3` | `a200c8f` |
|---|--:|--:|
| Main job flat out, 128 clients: writes/s | 8,314; 3,718; 11,218 | 8,376; 5,000; 10,867 |
| The same: writes per CPU-second | 1,515; 878; 1,856 | 1,184; 885; 1,320 |
| The same: CPU-seconds that the host took | 68; 162; 34 | 31; 74; 9 |
| Main job at 3,000 writes/s: median move, ms | 27.3; 43.5; 5.5 | 12.7; 31.0; 11.1 |
| The same: move p99, ms | 2,228; 114; 9.0 | 18.2; 246; 19.3 |
| The same: writes per CPU-second | 775; 738; 814 | 578; 566; 584 |
| The same: CPU-seconds that the host took | 103; 124; 1 | 1; 76; 2 |
| `hot`: moves/s | 2,992; 1,891; 4,601 | 1,296; 1,167; 5,069 |
| `contended`, 64 clients: moves/s | 265; 228; 297 | 106; 180; 236 |

### Since a200c8f

These two builds were compared in the same way. The host was crowded again, but for the third pair, in which no figure differs by more than 9%.
`19aa310` lacks the last few fixes, which are to renames, writes to missing collections, lost groups, relays and the sweeping of old versions.

| | `a200c8f` | `19aa310` |
|---|--:|--:|
| Main job flat out, 128 clients: writes/s | 8,814; 2,307; 11,370 | 11,205; 4,794; 12,333 |
| The same: writes per CPU-second | 1,247; 499; 1,387 | 1,397; 846; 1,440 |
| Main job at 3,000 writes/s: median move, ms | 11.1; 50.7; 11.0 | 10.6; 27.3; 11.0 |
| The same: move p99, ms | 15.7; 158; 15.8 | 15.1; 54.0; 15.4 |
| `hot`: moves/s | 3,901; 1,332; 5,330 | 3,272; 2,152; 5,123 |
| `contended`, 64 clients: moves/s | 217; 135; 226 | 76; 177; 214 |
| CPU-seconds that the host kept the four runs waiting | 46; 400; 6 | 104; 210; 5 |

That job meets few of the costs below, and **none of them has been measured alone**. Each line is from its page in the journal.

| What | Now takes |
|---|---|
| A write with `$currentDate`; one that stores `$$NOW`, and `$merge` and `$out` | [One more round trip; two](../bugs/replication/bug-frozen_machine_stamps_early_as_it_thaws.md) |
| A retryable write whose receipt and document are in different groups | [One more round of replication](../bugs/lost-groups/bug-retry_applies_twice_once_its_receipt_is_lost.md) |
| A commit that a group refuses | [One more round of replication](../bugs/lost-groups/bug-lost_group_aborts_an_acknowledged_transaction.md), and it waits for an election in any of its groups |
| A commit across groups; a handover | [About 15 bytes in each prepare for every other group; one more batch for each round with an abort](../bugs/lost-groups/bug-lost_refusal_commits_half_of_a_transaction.md) |
| A read of a view | [One more read of the catalog](../bugs/catalog/bug-view-read-by-an-earlier-definition.md) for each view. A transaction [is run again](../bugs/catalog/bug-transaction_reads_a_view_from_before_its_change.md) if the view has changed |
| A retryable write that was first sent before a loss was accepted | [The catalog and all its collection's groups, and `OutcomeUnknown` unless it has a receipt](../bugs/lost-groups/bug-retry_under_a_reused_name_applies_twice_after_a_loss.md) |
| A retryable write to a view | [A wait for any election in the name's old groups](../bugs/retries/bug-retry-refused-once-its-name-is-a-view.md), and [a receipt in every group](../bugs/catalog/bug-write_refused_for_a_view_runs_later.md), before it is refused |
| A retryable write to a missing collection or a view | [One more read of the catalog](../bugs/retries/bug-miss-overlooks-a-new-group.md), and [a write there](../bugs/retries/bug-paused_refusal_disagrees_with_a_miss.md). A miss takes [a second round](../bugs/catalog/bug-failed_write_is_called_committed_after_a_drop.md) |
| A plain write that has met a stale route | [The groups that a retryable one needs](../bugs/retries/bug-plain-write-applies-twice-across-sharding.md) |
| A transaction that holds what a starving write wants | [Another run](../bugs/transactions/bug-sorted_write_starves_behind_long_transactions.md) |
| Changing or dropping a view | [Waits for every group of its collection](../bugs/catalog/bug-view_waits_for_the_catalog_and_its_sponsor.md), in place of one. While the catalog is silent, a read of a view asks them all, and takes no word from one that has been vouched for |
| A large join, while a group of the joined collection is silent | [Up to three runs](../bugs/transactions/bug-large_join_waits_for_unrelated_group.md), in place of a wait |
| A drop, and a rename or `$out` that replaces a collection | [One more round trip](../bugs/catalog/bug-drop-seen-before-a-write-that-it-took.md), and a wait for the transactions prepared there |
| A rename | [One more round with its groups, and a write to the catalog if it replaces a collection](../bugs/catalog/bug-rename_waits_for_a_group_that_fails_late.md). [One more read of the catalog](../bugs/lost-groups/bug-rename-to-a-forgotten-name-misses-a-loss.md) |
| A handover | [A wait for transactions that have a pin in the collection](../bugs/sharding/bug-range_leaves_a_prepared_pin.md), or [have passed a document through a key](../bugs/sharding/bug-range_leaves_a_key_that_was_passed_through.md) |
| Old versions | [Room on disk for one flush longer](../bugs/storage/bug-sweep-by-an-unflushed-horizon.md) |
| `collStats` and `dbStats` | [Two rounds](../bugs/queries/bug-db_stats_counts_half_of_a_transaction.md), and every group if they start again |
| The start of a backup | [A wait for the drops under way](../bugs/backups/bug-backup-amid-a-drop.md) |
| Expiry | [A bounded share of a primary](../bugs/limits/bug-costly_ttl_indexes_keep_a_group_busy.md), so large backlogs go more slowly |
| A first use of a name, after the catalog was vouched for | [The catalog](../bugs/catalog/bug-forgotten-collection-comes-back.md), until the groups' copies are renewed |
| A commit across groups that changes a shard key | [One more round of replication](../bugs/lost-groups/bug-lost_refusal_copies_a_document.md) |
| A session that makes retryable writes | [Up to 65 more bytes in its row, and so in each write's entry](../bugs/transactions/bug-commit_is_acknowledged_for_a_write_that_took_its_number.md) |
| A request of a session with very many or very large receipts | [Its turn in a queue, which held up another user's write for up to 4 s](../bugs/limits/bug-long_batches_receipts_depose_a_primary.md) |
| A write by a new route, once a loss has been accepted | [The catalog, once for each route](../bugs/lost-groups/bug-cut_off_router_counts_forgotten_losses.md). A plain write that was under way at the loss [may get `OutcomeUnknown`](../bugs/lost-groups/bug-plain-write-applies-twice-after-a-loss.md) |
| Accepting a group's loss | [Every other group, and an abort of every open transaction](../bugs/lost-groups/bug-lost_group_aborts_an_acknowledged_transaction.md) |

## Against the targets

**One round of 10 s runs, good for comparing**, each on a fresh cluster with 50,000 documents, which fit the cache. "Go" rows use MongoDB's own
Go driver, with [a schema and checks of their own](../../benchmarks/stock-driver). The others use `waybill bench`.

<!-- make bench: targets -->
| Measure | Waybill | MongoDB | Ratio | Target; goal | Result |
| --- | --- | --- | --- | --- | --- |
| Writes per CPU-second, flat out, 128 clients | 3,521 | 403 | 8.7 | 5; 10 | Target met, goal missed |
| The same, Go | 2,397 | 427 | 5.6 | 5; 10 | Target met, goal missed |
| Highest rate with a move p99 of 25 ms or less | 50,000 | 2,000 | 25 | 6 | Met |
| The same, Go | 24,000 | 2,000 | 12 | 6 | Met |
| Move p99 at 3,000 writes/s, ms | 3.47 | 31.1 | 0.11 | 0.5; 0.25 | Met |
| The same, Go | 4.42 | 13.4 | 0.33 | 0.5; 0.25 | Target met, goal missed |
| `hot`, 64 clients: moves/s | 15,121 | 344 | 44 | 5; 25 | Met |
| Its p99, ms | 6.63 | 3,266 | 0.002 |  |  |
| `hot`, Go: moves/s | 11,446 | 274 | 42 | 5; 25 | Met |
| Its p99, ms | 9.15 | 3,604 | 0.0025 |  |  |
| `contended`, 64 clients: moves/s | 532 | 280 | 1.9 | 1 | Met |
| Its most attempts at one move | 2 | 38 | 0.053 |  |  |
| `contended`, Go: moves/s | 445 | 212 | 2.1 | 1 | Met |
| Its most attempts at one move | 2 | 37 | 0.054 |  |  |
<!-- end -->

![Move p99 against offered load](performance/latency-against-load.png)

**Rounds differ widely**, and a ladder stops at its first miss. These are the Go rows of three. The second stopped short of writing this page, over a
part that we then left out for MongoDB. Light other work shared the machine with the last two.

| Through the Go driver | [`154fefa`](performance/154fefa.jsonl), on EPYC | [`f98e6bb`, first](performance/f98e6bb-first.jsonl) | `f98e6bb`, above | Aim |
|---|--:|--:|--:|---|
| Writes per CPU-second, over MongoDB's | 6.2 | 6.7 | 5.6 | 7: **missed** |
| Highest rate with a move p99 of 25 ms | 15,000 | 28,000 | 24,000 | 18,000: met on the Xeon |
| `contended`: moves a second, over MongoDB's | 2.5 | 1.9 | 2.1 | 3: **missed** |

The first is bound by [threads sleeping and waking](../decisions/fewer-wake-ups.md#what-we-would-try-next). The Go job starts with its connections
open, and at a fixed rate is allowed half the cores. In `contended` moves take turns, so one document passes only so many for each round trip; Waybill's
p99 there is under 0.2 s, against 4.

## Ten minutes on data beyond the cache

Each member starts with four times its cache (`cache_mib=256`), and ends with eight to ten. These are single runs of `d5ff3e1`, without
link-time optimisation, at 4,000 writes a second for each group. None had a wrong answer.

| | Five groups on 32 cores, 20,000 writes/s | Two on 8 cores, 8,000 | The same with `--wide` | Target |
|---|---|---|---|---|
| Move p50, ms | 22 | 7.0 | 4.8 | |
| Move p99 of each minute, ms | **37 to 61 for seven minutes, then it fell behind** | **14 to 45** | 9 to 16 | 25: **missed** |
| Move p99.9, ms | **never finished** | 58 | 20 | 100 |
| Operations that failed or never started | **230,574** | 0 | 0 | |
| The busiest primary's thread, first and last minute | 98%, 100% | 72%, 78% | 73%, 82% | |
| Writes per CPU-second | 1,437 | 2,020 | 2,071 | |

**The limit is each primary's one thread.** About half of the documents that requests name are not in the cache. Reading them from the store takes a
quarter or more of that thread, even from the kernel's page cache, and more as updates pile up. On the 32-core machine the threads were full from
the start, while half the cores were idle; so give such a machine more groups, or a larger cache. In the second column, the bad minutes were those in which
the host took most from the machine. Older builds, on other 32-core machines, held 20,000 with a p99 of 41 and 42 ms; we did not run one on this machine.

**Side by side, the newer build kept up and the older did not.** These ran in turn on another virtual machine, with 32 AMD EPYC cores (no AVX-512) and 125 GiB:
five groups, without link-time optimisation or the recorded profile. Each had one run of ten minutes at 20,000 writes a second, and two bursts. None had a wrong answer.

| | Older, `fb8c88d` | Newer, `6480aa3` | Target |
|---|---|---|---|
| Writes a second | **18,163** | 19,984 | 20,000 |
| Move p50, ms | 22,965 | 18 | |
| Move p99 of each minute, ms | **24,045 or more: it fell behind in the first** | **36 to 72** | 25: **missed** |
| Move p99.9, ms | **never finished** | 90; 126 in the worst minute | 100 |
| Operations that failed or never started | **2,024,551** | 0 | |
| Writes per CPU-second | 1,364 | 1,457 | |
| Twice 14,000 a second for 10 s, on a quarter of the data and cache: time to drain, s | **over 17**; 10 | **12; over 17** | 10: **missed** |

The busiest primary's thread was full throughout both long runs, so the newer build has nothing to spare, and one run does not show that it will always keep up.
It drained a burst no sooner than the older. The host was short of processors in both bursts that took over 17 s.
[The journal](long-runs.md) has every minute, and what we would try next.

**On data four times all memory**, page cache included, one group at 2,300 writes a second had a move p99 of 8.4 and 9.5 ms, and
7.9 to 11.4 with 1 ms added to each read from disk. Cached, it had 3.5 and 4.0. That is two to three times, and **misses the aim of 1.5**: a move
waits for its cold documents one after another. With `--wide` and the delay, three runs had 11 ms and one had 44, against 4.2 cached.
A killed primary's group wrote again within 63 ms, and was as fast as before a second later.
[The journal](../decisions/reads-from-disk.md#a-second-look) has the runs, which are short and on loopback.

## The gates

These ran at 35,000 writes a second, which is 70% of the ladder's highest rate. They use the small data of the short runs.

![Throughput and move p99 through the loss of a primary](performance/failover.png)

<!-- make bench: gates -->
| Gate | Limit | At writes/s | Each run | Result |
| --- | --- | --- | --- | --- |
| A primary is killed: its group's longest pause, ms | 10,000 | 35,000 | 78.9 | Met |
| The p99 of moves that avoid it, for 30 s | 50 | 35,000 | 22.7 | Met |
| A primary falls silent: its group's longest pause, ms | 10,000 | 35,000 | 445 | Met |
| The p99 of moves that avoid it, for 30 s | 50 | 35,000 | 1,467 | **Missed** |
| Twice the peak for 10 s: time to drain, ms | 10,000 | 35,000 | never | **Missed** |
| Replicas 1 ms apart: move p99, ms | 25 | 35,000 | 25.1 | **Missed** |
<!-- end -->

**The round before it, on the same build and at the same rate, met them all.** Moves that avoided a silent primary had a p99 of 13.7 ms, the burst drained in 4 s, and
with replicas 1 ms apart the p99 was 12.3. Flat out, the machine made 67,000 writes a second in that round and 48,000 in this one, so this one had far less
room for a backlog; we do not know why. [On data beyond the cache](#ten-minutes-on-data-beyond-the-cache), bursts missed the gate too.

A killed process's sockets close at once, which is why that election is so quick. A silent one was replaced after 0.42 and 0.45 s. MongoDB wrote nothing
for 11 s after a kill. With replicas 1 ms apart, routers are not delayed, and a probe on the same path measured 1.1 to 1.3 ms.

## The busiest item, and moves over a network

**With every node and router 1 ms apart, the p99 of 25 ms is missed.** This is the whole main job at 20,000 writes a second on five groups,
with the busiest item raised to its full 189 moves a second. Each cell has three runs of 12 s, made alternately on a quiet 32-core machine,
without link-time optimisation. The delay is added by fifteen more processes on that machine. A probe between two members measured 1.3 to
1.5 ms, with a p99 of 4 to 6.

| Move latency, ms | `3829a76` | `fb8c88d`, before [notices and ranks](../decisions/next-in-line.md) | Aim |
|---|---|---|---|
| `waybill bench`: p50 | 17, 17, 17 | 18, 16, 17 | |
| p99 | **47, 46, 44** | 52, 44, 45 | 25: **missed** |
| p99.9 | 89, 98, 77 | 92, 86, 89 | 100: met |
| The item's own p99 | 91, 101, 82 | 103, 88, 94 | |
| The item at twice its load: its p50 | **1,321, 1,432, 1,196** | 1,979, 1,965, 2,016 | no backlog: **missed** |
| The Go job: p50 | 40, 39, 36 | 35, 36, 36 | |
| p99 | **4,948, 5,079, 4,293** | 5,603, 6,619, 7,471 | 25: **missed** |

The median move took more than twice what its round trips account for, and under the Go job five times. So on this machine most of a
move is queueing, and the item, which passes a move only so often for each round trip, falls behind under the Go job.

**After every group stops for 3 s, the item's backlog drains** in 8, 12 and 26 s with round trips of 2 to 2.8 ms, where `fb8c88d` had not drained in 40.
At 3 ms it took 25 and 43 s, and once never did. That is the Go job at 3,000 writes a second on five groups, with the item at 189.

**At a light load, the median move takes 0.80 to 0.87 of MongoDB's time. The aim was 0.7.** That is the Go job at 600 writes a second, on four virtual
machines 2.8 to 3.1 ms apart: three for the members, and one for the job and a router. Runs of `3829a76` and MongoDB alternated, for 15 s each.

| Move, ms | Waybill, five groups | MongoDB, one replica set |
|---|---|---|
| p50 | 18.9, 19.7, 21.1 | 23.8, 23.9, 24.3 |
| p99 | 27, 27, 31 | 40, 33, 36 |

The median move has four statements that only a group can answer, and a commit of two round trips.

## Past capacity

One run each. Work that the cluster cannot take waits in the generator, and counts as never started.

| | Writes/s from 512 clients | Writes/s when flooded | All servers' memory, GiB |
|---|---|---|---|
| Twice capacity for 30 s † | 47,699 | 47,373 | 2.1 rising to 4.3, as caches fill |
| The same with `cache_mib=64` | 35,863 | 34,178 | 2.1 to 2.4 throughout |
| One group on one core, 60,000 clients for 25 s | 9,000 falling to 6,100 | 14,200 falling to 6,700 | 1.5 to 1.6 throughout |

Only the last sheds load. There pymongo got error 462 for 266 of 5,333 attempts, each labelled `SystemOverloadedError` and
`RetryableError`, and the audits were clean. [More](../decisions/overload.md#measured).

## Long work, and worn documents

The main job at 10,000 writes a second on 400,000 documents, while one client repeats something else for 8 s. One run.

| Beside | nothing | a count | an unindexed query | an export | an index build | bulk inserts |
|---|---|---|---|---|---|---|
| Move p99 of the median second, ms | 12 | 16 | 18 | 23 | 15 | 19 |
| And of the worst | 29 | 17 | 28 | 26 | 19 | 29 |

One second outside those spells had 149 ms. Over the whole run the p99 was 20 ms.

A document updated a million times read by key in 0.32 ms against a new one's 0.29, and through its index in 0.45 against
0.45 (`e091fdd`, one run on a busy machine). But **the first read through that index took 327 ms**, and 405 on a new
primary: [why](../decisions/worn-documents.md).

## Against the baseline

`33904f0`, in the same alternation and under the same generator.

| Measure | Now | Baseline | Change |
|---|---|---|---|
| Writes per CPU-second, flat out, 128 clients | 2,473 (2,376 to 2,677) | 2,057 (2,009 to 2,205) | 20% more |
| Writes a second there | 23,190 (21,818 to 25,028) | 24,703 (23,795 to 27,143) | **6% fewer** |
| Move p99 there, ms | 12.5 (10.5 to 13.0) | 19.8 (18.8 to 21.4) | 37% less |
| `hot`: moves/s | 10,261 (9,415 to 10,486) | 9,192 (8,858 to 10,378) | Within the noise |
| `hot`: moves per CPU-second | 1,200 (1,121 to 1,229) | 900 (858 to 992) | 33% more |

The baseline did not climb this ladder. In an earlier comparison its p99 at 10,000 writes a second was 45 to 405 ms.
That one, at `8b52de0`, gave 2,514 writes and 1,244 `hot` moves per CPU-second, so moving ranges, logins, metrics and the
rest have cost less than the runs differ.

## Where the CPU goes

One `perf record` of every server process, flat out with 128 clients. Profiling slowed it to 1,987 writes per CPU-second.

| Threads | Share | Of which |
|---|--:|---|
| Routers | 36% | kernel 22, `router` 3, `wire` 2, `document` 2 |
| Primaries' event loops | 34% | kernel 14, `shard` 4, allocator 3, `document` 3, RocksDB 3 |
| Log writes and syncs | 12% | kernel 11 |
| Writing to the store | 8% | RocksDB 6 |
| Backups' event loops | 6% | kernel 4 |
| RocksDB's flushes | 4% | compression 2 |

Over half is the kernel, and nearly a quarter is just switching and waking threads. The largest single cost of our own
choosing is finding a row's place in a memtable, at 4%. [CPU per write](../decisions/cpu-per-write.md) and
[a later page](../decisions/fewer-wake-ups.md) have what was tried.

## What watching it costs

Nothing that we could measure. These are the commits just before and after the latency histograms, the slow log and the
console, run alternately for 25 s on one 8-core virtual machine with three groups. In the runs after, every process was
scraped every 5 s and one console was polled each second.

| | Before | After, and watched |
|---|---|---|
| Flat out: writes a second | 17,614 · 20,640 · 22,861 | 20,586 · 21,398 · 21,290 |
| Flat out: writes per CPU-second | 3,771 · 4,495 · 5,037 | 4,507 · 4,694 · 4,646 |
| At 4,000 a second: writes per CPU-second | 1,435 · 1,361 · 1,382 | 1,334 · 1,425 · 1,448 |
| At 4,000 a second: move p99, ms | 4.6 · 5.5 · 5.0 | 5.3 · 4.6 · 4.0 |

The runs of one build differ by 5% or more, so a cost below that would not show.

## A long run

![Memory, disk and a router's tables through half an hour of churn](performance/churn.png)

[benchmarks/churn.py](../../benchmarks/churn.py) keeps 40,000 documents of 1 KB alive in two groups, while it inserts, deletes
and updates, uses each session once, aborts, abandons cursors, and creates and drops collections. Lifetimes were cut to a
fifteenth, so these 30 minutes stand for over seven hours of expiry. The 32-core machine was busy with other work, and the
clients' pace varied with it. A node held 165 MiB in the second five minutes and 166 in the last, and its store 121 and
100. The catalog's buffer and log had not yet filled; [the journal](../decisions/bounds.md) has a run in which they did.

## What permanent status costs

Every transaction and retryable write leaves a record for good in each group that it wrote to. These are the bytes of one
record in one copy, once receipts have expired and the store has been compacted, from 500,000 transactions
(`cargo run --release -p waybill-rocks --example status_cost`).

| Sessions | Bytes | A year at peak, one copy | Of that, in each of 60 groups |
|---|---|---|---|
| Long-lived, as drivers' pools keep them, over 60 groups | 2.1 | 6.6 TB | 110 GB |
| Long-lived, over about 7 groups | 0.56 | | |
| A new one for each transaction | 23.6 | 76 TB | 1.3 TB |

An idle session whose last write was a retryable one also keeps up to 19 bytes of the names that it wrote to, which this table leaves
out, and a row for it is given to every group ([why](../bugs/retries/bug-expired_sessions_slow_every_move.md)). So a program that makes a new
session for each retryable write pays the last row's price in every group, and not in one.

The years are arithmetic: 70,000 writes in *every* second, of which 15% are moves that touch four groups, make 3.2 million
million records. So a move costs about 8 bytes and another write 2, times three copies. The same year's inserts would
be 1,460 TB. An `aborted` answer given without a recovery token costs up to 18 bytes in every group, and a small document
in the catalog.

## Sixty groups

Offered 70,000 writes and 70,000 reads a second for ten minutes through the stock Go driver, 60 groups made 70,000 writes a second
with the usual schema, and 69,399 when sharded by `_id`. **The move p99 of 25 ms was missed by far** in both, because of the busiest item.
[scale.md](scale.md) has the plots and the reasons, and runs with growth, real power loss, data beyond memory, and 300 groups.

## Reproducing it

`make bench` installs MongoDB 8.3 (from conda-forge, so it needs `micromamba`) and the rest, runs every part three times for 20 s (we estimate over an hour), and writes the runs, a
table and both plots under `target/benchmarks/`. If every round finished, it then replaces this page's tables of targets
and gates, those plots and the list of runs. `ARGS=--help` lists the parts. For the figures here:

```sh
make bench ARGS="--seconds 10 --rounds 1"    # the tables of targets and gates, and both plots; 15 minutes, as root
git worktree add ../baseline 33904f0 && make -C ../baseline build
make bench ARGS="--seconds 10 --baseline ../baseline/target/release/waybill --parts flat hot"
make bench ARGS="--systems waybill --rounds 1 --seconds 30 --parts overload"    # and with --set cache_mib=64

python=target/benchmarks/venv/bin/python waybill=target/release/waybill
$python -m benchmarks.shedding --seconds 25
$python benchmarks/storage.py $waybill --set cache_mib=256 -- --docs 1700000 --rate 20000 --threads 4 --seconds 600
$python benchmarks/storage.py $waybill --set cache_mib=256 --groups 2 -- --docs 680000 --rate 8000 --threads 2 --seconds 600 # and --wide
$python benchmarks/storage.py $waybill --beside count filter export index insert -- --docs 400000 --rate 10000 --seconds 66
$python benchmarks/worn_document.py $waybill
$python -m benchmarks.busiest_item --seconds 12 --drivers bench stock    # needs root

# The profile: five groups under `waybill bench --rate 0`, with the pids from `waybill cluster status --json`.
perf record -e cpu-clock -F 499 -p PID,... sleep 10 && perf report --sort pid,dso,sym
```

Every run of the first command is in [performance/runs.jsonl](performance/runs.jsonl), and every measure in
[its own page](every-measure.md).
