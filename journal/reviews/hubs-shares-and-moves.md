# An independent check of drafted reads, wider shares, the gate's ramp and quicker moves

*2027-01-10 · operations · record*

It first took up what [the last check](gate-links-and-riders.md) had left, and then the changes since b746c952. **No run showed lost data or a wrong answer.**
The load was 13 to 110 on 32 cores. Unique indexes across groups, the standby and incremental backups had other checks.

## What had been left

**The scripts that CI does not run.** On a release build of b746c952, 338 of 339 pass. Four of those could not tell at first, since their copy of the tree lacked Java's driver.
`large_receipts_depose_a_primary` timed out, as it had before. By reading, its rename must carry 15 GB of receipts within 60 s; that was not traced further. The scripts marked `alone` or `upgrade` were not run.

| What had failed | Cause | Done |
|---|---|---|
| `test_a_queue_of_costly_writers…`, with its holder aborted | [A new connection seemed to be a full pool](../bugs/transactions/bug-slow_holder_is_aborted_though_its_pool_has_room.md) | Fixed |
| The same test, on its term, in one of two runs at a load of 35 | A primary that was full of its own work handed over whenever its share of a processor dipped under a third | Fixed. On two crowded cores it handed over in three runs of three, and now in none of three |
| `test_the_slow_log…` | A group read a page again, for another's later time, and that counts. With pauses, 3 of 44 first lines had 1,063 or 1,343 documents | The test was wrong, and two others like it. They want the exact figure of the cheapest of several calls |
| `test_a_write_whose_client_has_gone…` | Probably that a process goes on answering for a moment after `SIGSTOP` | The launcher waits until it has stopped |
| `flood`: a group stalled for 24 s | Not the first rush: [rare commands lost the gate's reserve](../bugs/limits/bug-rare_commands_starve_behind_a_crowd_of_their_own_address.md) | Fixed |
| `flood`: a group that was not filled stalled for 4 s | In both reproductions it was still draining the wave before. The first history was not kept, so its cause may differ | The check was wrong. It now judges such a group once it has drained, or after 10 s |

Our first guesses were kept pages for the slow log, and the thread's own lane for the second stall. Both were wrong. Through five waves that filled one group while it was struck, no other paused for more than 0.2 s.

`batches_waiting_for_one_lock…` still has only 2 s of slack, since its client is silent for 3 s of the 5.

**Tests that had been loosened.** `a_groups_limit_ends_with_its_primary` did pass without its rule. It now allows 30 ms, where it allowed 1,500; without the rule, a quarter of its crowd is done by then.
Two others in `backlogs` are tighter again. `numbers` now excuses a write only half a second into a fault that can hide three claim replicas from its own router, and says what excused it.

**No commit behind a dropped statement** (e5893687). Of 5,637 pipelined transactions with bad, late and unacknowledged statements, which ended in three kinds of hang-up among pauses, 2,484 committed and none in part.
That trial was not run on a build that had the bug. **Decisions sent at once** (cd1b4af8) gave a lone client no conflict in 4,109 transactions through two routers.

## Recorded runs

"Merged" is main with the branches that had yet to land. All but the first two are `quick` builds.

| Seed | Build | Workloads and faults | Operations | Verdict |
|---|---|---|--:|---|
| 7204 | b746c952 | `flood`, seven faults | 541,324 | **Fails** by the old check: 4.1 s |
| 7205 | b746c952 | `flood`, with every wave and fault aimed at one group | 102,310 | **Fails** by the old check: 3.1 s |
| 7301 | An early one with drafted reads | Seventeen workloads, workers always on, six faults | 171,290 | Holds |
| 7302 | With wider shares | `numbers` and five more, six faults | 50,469 | **Fails** through a bug in the new excuse, which named a router by the wrong address. Both writes were inside that router's cut |
| 7303 | Merged | Eighteen workloads, workers always on, resyncs, a group swapped under kills | 128,477 | Holds |
| 7205 | Merged | `flood` and `availability`, on eight quiet cores | 137,218 | **Fails** on time: two groups took no transaction for 3.2 s. See below |
| 7304 | 93542077 | `numbers`, `pools`, `streams`, `split` and five more, seven faults | 91,505 | Holds. A cut router excused two pairs, and slow writes three |
| 7305 | Merged, with slow machines | Seventeen workloads by ranges, eight faults with a replacement and a rolling restart | 375,022 | Holds |
| 7306 | The same | `survive`, three kinds of lost group | 32,287 | Holds |

The `upgrade` drill from 0.4.0 to 93542077 passes with its undoing, with workers always on.

| Trial | Size | Differences |
|---|---|--:|
| Shared integers and decimals under four validators, replayed from a change stream, with primaries killed | 4,075 commits, 1,729 shares | 0 |
| Drafted reads of three indexes, at old snapshots and in transactions, against a scan | 9,851 reads | 0 |
| A range that moves while its documents change, die and take new shard keys, with primaries killed | 16 moves, 234,593 updates | 0 |

The changed tests of `test_indexes`, `test_pairs` and `fresh_after_decision` follow changes of design, and are as strict. With `--zones`, 90 s of transactions and bulk inserts at a load of 70 caused no hand-over; no machine was made slow.

## Left open

- **A router that is full of costly pipelines slows everything by seconds.** That is the failure of the second 7205, which began before its fault. New connections and transactions of several steps then miss a limit of 4 s,
  with or without the ramp. By reading, a thread keeps at least 64 places, so each of its turns takes about half a second.
- **The gate's reserve passes only about twenty commands a second on each thread**, if the full group's own queue is 0.2 s long. The script for rare commands offers just that. Its reads waited 0.08 s at a load of 35,
  and 0.3 to 1.7 s at 65 to 80, where it showed its bug in one run of five.
