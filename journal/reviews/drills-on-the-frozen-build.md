# The promises and the drills, on the frozen build

*2027-01-10 · operations · record*

**No run showed lost data or a wrong answer. None of the specification's three drills passed,** since their main job fell behind on crowded cores. [All three passed afterwards](#afterwards-on-all-the-cores), on all the cores.

This independent check had twelve of a machine's 32 cores, which it shared with CI and other work. "Frozen" is a `quick` build of c570b6f6. "Release" is a release build of 652b414f, which has two later fixes.
"Load" is that of the whole machine.

## The three drills

| Drill | Build | Load | Verdict |
|---|---|--:|---|
| `prepared-failover`, beside other runs | Frozen | 50 to 81 | **Fails.** The job made 2,210 of 5,835 writes a second, and saw 5 write conflicts and 30 timeouts. The drill was ended by hand, after three of its four kills. The job's audit was clean |
| `coordinator-loss` | Release | 30 to 102 | **Fails.** The job never started 253,176 operations. All 10,000 transactions had settled 1.27 s after the kill, and the audit was clean |
| `long-partition` | Release | 62 to 115 | **Fails.** The job never started 645,509 operations, and saw 235 write conflicts, 8 aborts and 61 timeouts. The first cut rolled back 6,603 operations, the second ended in a resync, and the audit was clean |
| `prepared-failover` | Release | 38 to 62 | **No verdict.** It was sent SIGTERM after 12 s of load, before any kill, to free the cores. It did not exit, for a cause that was not traced, and was killed two minutes later. Meanwhile the job mostly kept its rate, and cleared a backlog of 17 s, partly beside run 91111 |

**The likely cause is a lack of processor time.** In the first and third runs the job was short of its rate from its first second, before any fault. The second's progress was not kept.
In the first, 59 threads were ready to run on the twelve cores. As the third began, the simulator's seeds had 25 cores and the drill under four. Later it had nine, and made about 5,000 writes a second with its backlog, which it never cleared.
That is also [a known issue](../../docs/known-issues.md). The fourth run shows that the same build can keep the rate on those cores. A smaller slowdown was not ruled out: a comparison with 03e05727 did not start, through a wrong path, and there was no time to repeat it.

## Recorded runs of `promises`

| Seed | Build | Workloads and faults | Load | Operations | Verdict |
|---|---|---|--:|--:|---|
| 91000 | An early one with refining | Twelve workloads, `--refine`, four faults | 35 to 82 | 38,988 | **Inconclusive.** The checker asked for an index that clashed with one of its own, so one key was never refined. That is mended |
| 91101 | Frozen | Eighteen workloads with streams, 22 refinements, six faults with a rolling restart and a slow primary | 62 to 81 | 102,834 | Holds |
| 91104 | Frozen | `flood` and `availability`, three waves, five faults with a slow primary | 51 to 81 | 85,512 | Holds. Only once was a bystander judged |
| 91106 | Frozen | `survive`, three kinds of lost group | 66 to 93 | 26,519 | Holds |
| 91102 | Frozen | Seventeen workloads by ranges, 7 refinements, a group swapped under kills, a replacement, an empty disk and a slow primary | 62 to 94 | 142,442 | **Inconclusive.** Nothing was violated, but the run had time for only 28 backups, and wants 50. All 28 succeeded |
| 91111 | Release | Thirteen workloads by ranges, 13 refinements, five faults with a storm and a slow primary | 45 to 55 | 167,315 | Holds |

The longest gap in a group's writes under a single fault was 1.5 s. `--refine` and `slow-primary` are new, and neither has been tried on a build with a known bug.

## Other runs

| Run | Build | Load | Verdict |
|---|---|--:|---|
| `upgrade` from 0.4.0, with its undoing | Release | 15 to 45 | Passes, with no error and a longest gap of 0.18 s |
| `power-cut`, seed 91121 | Frozen | 51 | **Fails** before it starts: 900adba2 had moved the modules that it imports. `log-disk` had the same line. Both are mended |
| `power-cut`, seed 91121, once mended | Frozen | 46 to 56 | Passes: 23,022 writes survive six rounds |
| `point-in-time` | Frozen | 46 to 69 | Passes. The archive was up to 10.6 s behind |
| `migrate` | Frozen | 48 to 81 | Passes both ways. The cut-over took 28 s |
| `standby`, seed 91120 | Frozen | 50 to 58 | Passes: ten faults, and 0.6 s lost with the source |
| `waybill demo` | Frozen | 58 to 62 | Passes |
| A second checker, of capped, time series and collated collections, seed 91001 | An early one with refining | 97 to 125 | Holds over 8,852 acknowledged requests and 11 faults |
| The same, seed 91103 | Frozen | 38 to 78 | Holds over 27,624 and 13 faults |
| Two change streams, over 20,000 events of 4 KB behind, through 14 kills, pauses, cuts and moves | Frozen | 78 to 94 | Each has all 63,300 events once, in one order, with whole transactions. Whether the router read ahead was not measured |

## The list of promises

[The list](../../drills/promises/PROMISES.md) gains P132 to P140, for unique indexes across groups, standbys and changes of shard key.
The shorter manual says less than the list, whose promises stand:

- A search of it found no statement of P30 (a status outlives the removal of its groups), P58 (an unknown format is refused) or P91 (files are their user's alone).
- It gives a slow primary three to five seconds to hand over, where P50 says about three.
- It now names a vouching for the catalog, and a standby's unplanned promotion, among the causes of `OutcomeUnknown`.

## Not run

- The drills `chaos`, `overload`, `reshard`, `bugs` and `log-disk`, and `make demo` from a fresh clone.
- In `promises`: groups of five, wrong clocks, logins, `--shard-late`, and old, damaged or full disks.
- Its workloads `rerun`, `split`, `numbers`, `pools`, `names`, `births`, `creates`, `expiry`, `restore`, `bulky`, `reports`, `zones`, `folds` and `archive`.

## Afterwards, on all the cores

These runs are not part of the independent check. Each drill ran once, unchanged, on the release build of 652b414f, with pytest and the scripts of bugs beside it. Every audit was clean, and no operation failed.

| Drill | Load | Verdict |
|---|--:|---|
| `coordinator-loss` | 42 to 72 | Passed. All 10,000 transactions settled in 1.0 s. The main job fell behind for a time: its p99 was 17 s |
| `prepared-failover` | 52 to 72 | Passed. 3,010 prepared transactions settled in 0.94 s, and the first write came after 0.93 s |
| `long-partition` | 20 to 50 | Passed. It rolled back, resynced 2.4 GB in 9.8 s, and kept all of its throughput |

`reshard` [passed twice](../decisions/changing-a-key-by-a-copy.md#the-drill), and `overload`'s full primary [missed its target](../measurements/final-build-beside-03e05727.md).

`bugs` ran the 365 scripts that `make test` leaves out or skips, on the frozen build, with builds of 0.3.0 and 0.4.0 at hand. 362 were gone, and one open bug showed.
**Two fixed ones showed, at a load of 50 to 70.** Both bound a time, so we ran each once more on the release build, at a load of 15. That points to starvation or the slower build, and does not tell which.

| Script | Crowded | Quiet |
|---|---|---|
| `drain_of_small_hashed_collections_freezes_a_router` | 127 of 1,000 ranges moved in 18 s | All 1,000 |
| `rare_commands_starve_behind_a_crowd_of_their_own_address` | A read waited 1.06 s, and an update 3.93 s | 0.06 and 1.51 s |
