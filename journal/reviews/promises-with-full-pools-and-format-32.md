# Every promise, with full pools and format 32

*2027-01-10 · testing · record*

An independent check, on `quick` builds and a shared machine of 32 cores. **No run lost data or gave a wrong answer. One drill failed on a crowded machine, and one bug was found.**

[The list of promises](../../drills/promises/PROMISES.md) gains P104 to P125. The new workload `pools` has 180 workers crowd one document through pools of 3, 8 and 20 connections. Nobody else has checked it. No existing drill's expectations changed.

The first two runs are of `146b81c3`, before waiters were sent back. The rest are of `ef47817b`. [A second check](#a-second-check-of-what-merged-later) ran what merged after that. Load is the machine's load average over a minute, at its least and greatest.

## Recorded histories

| Drill, seed | What | Faults | Succeeded | Load | Result |
|---|---|--:|--:|--:|---|
| `promises`, 110321 | `survive`, with nine lost groups | 18 | 115,765 | 28–62 | Holds |
| 110322 | Ranges, 1,200 moves, drains under kills, members down, streams, split transactions | 12 | 508,065 | 49–71 | Holds |
| 110324 | `pools`, with moves, rolling restarts and a restart of everything | 9 | 208,089 | 45–69 | Holds. 7 writes got error 462 |
| 110325 | `pools` alone, for 35 s | 6 | 13,614 | 36–44 | Holds. One stall, as below |
| 110326 | 15 workloads, with the cluster on four cores | 16 | 375,732 | 17–25 | Holds. 34 got error 462 |
| 110328 | On four cores, and for 35 s beside the Go job at 30,000 writes a second | 8 | 116,361 | 24–29 | Holds. 12 got error 462 |
| `chaos`, 110323 | `--reshape`; 195,395 operations | 29 | | 18–35 | No violation |
| `chaos`, 110327 | 115,422 operations | 24 | | 21–30 | No violation |

In 110328 the cluster served a fifth of the job's rate, and 1.6 million of its operations failed, or were never started. Its audit was clean. No single fault kept a group from writing for more than 1.4 s in any run of `promises`.

## Drills

| Run | Load | Result |
|---|--:|---|
| `prepared-failover` | 43–75 | Passes. With 3,015 prepared, the first write came after 0.97 s. The main job's p99 was 31 s, which the drill does not judge and we did not trace |
| `coordinator-loss` | 39–57 | Passes. 10,000 settled in 1.1 s |
| `long-partition` | 25–113 | **Fails**: 149,181 of the main job's operations were never started. It rolled back, resynced, showed no dropped write, and had a clean audit |
| `long-partition`, as a control | 29–39 | Passes. The resync kept 99.5% of the throughput |
| `upgrade`, from 0.4.0, with its undoing | 15–106 | Passes, with no failed operation |
| The Go job at 3,500 writes a second for 45 s, with a primary killed | 27–36 | No failure, and a clean audit. The slowest move took 142 ms |

**The failed `long-partition`.** Its resync began at 03:40:35, and the routers logged no slow command from 03:40:20 to 03:40:40. At 03:40:39 the simulator's tests began on the same machine, and took 21 cores.
Commands were slow from then on, and grew slower after the resync had ended. So we blame the machine, and made one unchanged run to test that, once the simulator had ended.
The failed run also fell up to 15 s behind while its ballast was written, at a load of 40 to 50, and caught up.

## Found

- [Error 462 reaches applications](../bugs/transactions/bug-crowded_write_is_sent_back_by_each_group_that_it_moves_to.md), against P62 and the manual's "retries unseen". Its script was run once, and showed it. The 7 and the 12 above were not traced, since a pass deletes its history.
- **Not traced:** in 110325 no crowded transaction committed for about 5 s, after a secondary was killed. That is how long a pool waits before it aborts idle holders, but the workload also abandons commits on purpose.
- A driver repeats a statement that was sent back, often on another router. The application then reads "some of its commands were sent to another router", or "this router did not see its first statement", in place of the conflict.

## Left unjudged

- Every promise that the list calls "not checked", but for those of the `upgrade` drill. Among the new ones are all of vouching (P112, P114, P115), restored machines, logins, and old formats.
- What readers cost a busy document's writers (P110). That a move into a group with a member down is refused (P113): only that answers stayed right meanwhile.
- Backups, restores, archives, zones, expiry, global indexes, changes to names in `promises`, reads on secondaries, groups of five, and `--logins`. Wrong clocks and full disks came only from `chaos`.
- Full pools with any driver but Go's under faults. A lost group beside full pools. The customer's scale (P52).

## A second check, of what merged later

Another independent check, on a `quick` build whose last change was "vouching: fail a backup of a collection that a vouched group has dropped".
**No run lost data or gave a wrong answer. That last change can make a sound backup fail.** Each drill was run once.

| Run | Load | Result |
|---|--:|---|
| `promises`, 110431, with the workloads and faults of 110324 | 4–33 | Holds. 10 faults, and 250,594 operations succeeded. 13 got error 462, and were not traced. No single fault kept a group from writing for more than 1.3 s, but for a stall of 2.0 s in a rolling restart |
| `long-partition` | 28–37 | Passes, with no failed operation. The resync kept 99.5% of the throughput |
| `prepared-failover` | 24–32 | Passes. With 3,001 prepared, the first write came after 0.42 s. The main job's p99 was 159 ms |
| `coordinator-loss` | 20–25 | Passes. 10,000 settled in 0.95 s |

### Found: drops can fail every backup, once a group has been vouched for

The manual says that a collection which is dropped during a backup "is copied as it was". That is no longer so if the collection has ever moved a range, and a group that it is read from has ever been vouched for.
The vouching may be older than the collection, and nothing need have been lost. The backup starts again only twice. It says so when it fails, and gives no wrong copy.

We vouched for g1 on a current image. Then we made 14 sharded collections, moved a range of each to g1, and dropped one a second during a backup that took 3 s.
All three attempts met error 246, and the command exited 1 with "no backup was made". Before the vouching, the same steps gave a whole backup.
`check_had_its_ranges` asks only whether the group was ever vouched for. It could pass a collection whose moves all came after the last vouching. `tests/bugs` has no script of this yet.

### The fixes

Each was read. The script of each of the first five was run once, and exited 0.

| Fix | What else was tried | Verdict |
|---|---|---|
| "vouching: pass a lost range's receipts on again" | Nothing | No fault found |
| "router: send a waiting batch back from only one of its groups" | An unordered batch, a client's `bulkWrite` over two collections, an update without its shard key and one by `$in`, each for 5 s in a full pool | None of 2,117 writes failed |
| "restore: have the group check a put-back document's keys" | `sharesKeysWith` naming nobody, a wrong or absent holder, the document itself, or one holder of two; and malformed lists. On a capped and a plain collection | Only the true holder excuses a key. Collated `_id`s and the ordered import were only read |
| "server: start a node afresh when it has lost uptime" | Nothing | No fault found. A new run draws a new boot number, so one leap cannot start it twice |
| "vouching: fail a backup of a collection that a vouched group has dropped" | See above | It ends the wrong backup, and refuses too much |
| "catalog: show no events for an index that is built again" | 12 creations, drops and `collMod`s on each of a capped, a plain, a collated and a sharded collection. An archive restored to five times among such steps | Each step gave exactly its one event, and each restore had the right indexes |

The last hides a drop and a creation only if one write to the catalog makes both, and `listIndexes` shows the two alike. We found no such write but a renewal's. `migrate` compares definitions, and was not run for this. Nor was a renewal by `finalize`.

### The tests that were changed

| Test | Verdict |
|---|---|
| `test_an_index_keeps_equal_keys_in_the_order_of_insertion`, which now hints | As strict about the index's order. It no longer demands that the planner choose the index, which nothing promises: 1 of 27 such finds scanned the collection |
| `test_the_roles_suffice_behind_locked_doors_and_users_come_back` | As strict, for behaviour that has changed. Without `clusterMonitor` the export of a sharded collection now exits 1, as the changelog says. The test demands that, and still compares an exported and imported copy |
| `begin_since_loss`, in `losses.rs` and `evidence.rs` | As strict, by reading. The assertions are unchanged, and the newer time keeps the new refusal from satisfying them. A new test covers the older time. It does not ask the status of an ID that had committed in the lost group, and is then refused so |
| `stopped_migrations_late_delete_erases_documents_after_the_cut_over` and `stopped_migrations_late_write_lands_in_mongodb` | Stricter: each keeps its late delete, and adds a late replacement. Both exit 0. Cut down to their late deletes and drop, both still show the bug on 0.3.0. The second first exited 2, since we had not set `MONGODB_BIN` |
