# The last independent check of 0.5.0

*2027-01-10 · operations · record*

It ran on a `quick` build of c36c73c5, beside CI, on 32 cores. **The drills showed no lost data and no wrong answer. Three trials of the standby did, and two drills failed on a saturated machine.**

## Runs

| Run | Load | Verdict |
|---|--:|---|
| `long-partition`, beside `prepared-failover` | Up to 79 | **Fails**: the main job saw 21 write conflicts and 12 timeouts, and never started 803,732 operations. Its audit passed |
| `prepared-failover`, beside that | Up to 79 | **Fails** after its four kills: the main job saw 16 write conflicts and 6 timeouts. Its audit passed |
| `long-partition`, the only drill | 15 to 43 | Passes: 10,630 operations rolled back, then 2.36 GB resynced in 7 s with 99% of the rate kept |
| `prepared-failover`, the only drill | 34 to 52 | Passes: 3,013 prepared, the first write after 1.08 s, and all settled after 1.11 s |
| `coordinator-loss` | 35 to 46 | Passes: 10,000 in flight, settled in 1.03 s |
| `upgrade` from 0.4.0, with its undoing | 35 to 66 | Passes, with no error and a longest gap of 0.18 s |
| `promises`, seed 5501, `workers_from_percent=0`, seven faults | 62 | Holds over 215,248 operations |
| `promises`, seed 5502, by ranges, eight faults with a storm, a swapped group and a rolling restart | 27 to 62 | Holds over 1,041,921 operations |
| `standby`, seed 550111 | 35 | Passes: ten faults, 0.13 s lost with the source, and the first write after 0.17 s |
| `chaos`, seed 5503, for 90 s, on 1641437c | 12 to 24 | Passes: 20 faults, 114,966 operations, no violation |

Running two drills of five groups at once was this check's mistake. In the failed `prepared-failover`, the job was short of its rate from its third second, before that drill's first fault. It fell two minutes behind,
and went from 3,000 to 16,000 writes a second when the other drill ended. The job's progress in the failed `long-partition` was not kept. Each was run once more, with the same settings.

`power-cut`, `point-in-time`, `migrate`, `bugs`, `overload`, the `flood` workload and `make demo` were not run here.

## The standby

48ef2a17 ended no healthy follower, and two planned switches amid new collections and indexes lost nothing. In each trial A is the source, and B and C are its standbys.

| Trial | Build | Outcome |
|---|---|---|
| A switches to B and is emptied; then C is promoted | c36c73c5 | **C drains the drops**, keeps none of 100 documents, and says that nothing was lost |
| C's follower is paused until A follows B | c36c73c5 | **C is emptied**, and says that it is following with no lag |
| `promote --planned` is killed just after it stops A, with an ordinary drop in the backlog | 1641437c | **Running it again fails.** Without `--planned` it warns, and B opens with 1 of 101 documents. c36c73c5 drains all 101 |

On 1641437c the first two trials leave C with all 100 documents. But that fix caused the third, since a second run cannot tell its own earlier stop from another standby's. That was open when this check ended.

## Read

| Commit | Verdict |
|---|---|
| 5b048c14 | Sound. The first test is stricter, and each rule must still be caught by the same promise, though among 72 seeds |
| ea6e50c0 | Sound. It only delays an abort, and the delay ends |
| 96d5bce7 | Sound. The new excuse needs secondaries that are as crowded, and a tenth of a processor |
| 597168e1 | Sound. Three limits are tighter. Two tests need larger crowds and keep their assertions; that twenty transactions wait for a full group is no longer promised or tested |
| 4c66a510 | The exact figures remain, and the tests were wrong to want them of every call. They would now miss a count that is too high in only some calls |
| 488c83e0 | `numbers` is stricter. `flood` is **looser**, by up to 10 s for a group that the wave before had filled; its own tests show that bound |
| ca40cd69 | Both scripts are stricter. The second would still pass if no round left the index both sharded and unique |

**Afterwards.** The planned switch that is run again was fixed: a stop's serial now ends with a mark of its standby. [Its script](../../tests/bugs/backups/planned_switch_that_is_run_again_stops_at_a_drop.py) fails on 1641437c and passes since. That fix has had no independent check.
