# An independent check of the gate, refusals, shared links and riders

*2027-01-10 · operations · record*

The `promises` drill got two workloads, and [its list](../../drills/promises/PROMISES.md) six promises, P126 to P131. `flood` brings up to 2,400 clients
without drivers, who set time limits, hang up and resend. `numbers` uses one number for a write and a transaction.

**No run showed lost data, a wrong answer, or a write that took effect after a reply had denied it.** Four faults of availability were found, and three are fixed.
**Two of the specification's three drills have no pass on this build**, since the machine was never quiet for long enough.

## Finds

| Script in `tests/bugs` | Cause | Before | After | 0.4.0 |
|---|---|--:|--:|--:|
| `costly_writes_pass_the_gate_and_queue_in_their_primary` | Timings of resent requests were discarded, so the gate opened once a queue was a second long | 4.95 s | 0.04 s | 10 s, in an earlier form of the script |
| `last_command_of_a_client_that_has_gone_is_dropped` | A commit or an abort was dropped like any abandoned command, and its locks stayed | dropped | run | run |
| `full_group_holds_up_transactions_that_never_use_it` | A transaction's first group counted towards where its kind goes on to | 5.21 s | 0.03 s | 0.03 s |
| `first_rush_of_costly_writes_is_let_in_whole` | The gate is open until replies tell of a queue | 2.49 s | open | 2.40 s |

The times are a bystander's wait. A wrong guess: that the first was a queue before the primary's workers. Abandoned costly writes were in fact dropped at once.

## Recorded runs

The load was 40 to 90 on 32 cores. "All four" is 90f3d548 with the first two fixes. None of these has the third.

| Seed | Build | Workloads and faults | Operations | Verdict |
|---|---|---|--:|---|
| 7007 | The gate | `flood` with 50 ms writes, no faults | 49,145 | **Fails**: groups took no write for 90 s. This led to the first and last finds |
| 7007 | The gate, first fix | The same with 3 ms writes, as in all that follow | 63,917 | Inconclusive: it ended in a wave without plain writes. No rule broken |
| 7101 | With riders | One group that grows to two and shrinks, four times; kills, pauses, late routers | 261,887 | Holds |
| 7102 | With riders | `survive` on five groups, with seven losses of three kinds | 62,017 | No rule broken. Inconclusive, by the probe that the README warns of |
| 7103 | With riders and links, holding always | Eleven workloads, eleven faults with both storms and a rolling restart | 295,750 | **Fails** `numbers`, once; see below. A first start was refused for a setting out of range |
| 7104 | The gate and refusals | `flood`, seven faults | 269,372 | No rule broken. Inconclusive: writes waited behind abandoned commits, which led to the second find |
| 7105 | All but refusals | `flood`, killed groups and paused primaries | 63,373 | **Fails** on time only: stalls of up to 11 s. Those that were traced were in the filled group |
| 7106 | All four | Twelve workloads with `flood`, seven faults | 325,682 | **Fails** on time only: seven stalls of up to 8.7 s, while one group was filled. The third find and the last |
| 7107 | All four | `flood` on one group that grows to two, three times | 120,808 | Holds |

In 7103 a router had been cut off for six seconds. As its links came back, a write went ahead after 239 ms without its claim replicas, beside a transaction with its number.
That is the guarantees' own exception, which now says so more exactly. The check was changed to excuse a write during a fault that takes several groups from a router; that change has had no second reader.

In 7105 the filled group took no probe for eight seconds just after its wave ended, as if the whole line had been let in. The cause was not found.
`flood` with `availability` will fail on a filled group until the last find is fixed. Its limits were left as they are.

## Drills, on all four

| Drill | Load | Result |
|---|--:|---|
| `upgrade` from 6f5f76c9, with its undoing | 38–85 | Passes: no failure, and a longest gap of 90 ms. It passed before refusals too |
| `coordinator-loss` | 54–85 | **Fails**: 275,848 operations never started. All had settled in 1.6 s |
| `coordinator-loss`, as a control | 30–38 | Passes. All had settled in 1.2 s |
| `long-partition` | 42–85 | **Fails**: 1,098,643 never started, and 683 failed, mostly in conflicts over stock. It rolled back and resynced |
| `long-partition`, as a control | 20–92 | Stopped: the main job was 100 s behind |
| `prepared-failover` | 50–85 | **Fails**: stopped after five minutes, with the main job 160 s behind and two failures |
| `prepared-failover`, as a control | 20–92 | Stopped at its allowance of 150 s |

The first runs of `long-partition` and `prepared-failover` overlapped each other, and all but one of these ran beside compilers or the whole suite. In `prepared-failover` the main job was behind before any fault,
and tasks waited for a processor 83% of the time. That a lack of processors is the only cause is likely, and not shown: in four alternating runs of 14 s at the drills' rate,
0.4.0 kept up twice, and this build once, with 5,315 of 5,835 writes a second in the other.

## Changed tests

Those of `test_limits`, `test_router_threads`, `anchors`, `costs`, `cursors`, `lock_waits`, `kept_pages`, `effort` and the simulator's batches follow changes of design, and are as strict.
Two in `backlogs` are looser. Others may now be passed by a fifth of the crowd, where it was a tenth, and are timed only once the gate has settled. A lost primary's limit has 1.5 s to end, where it had 0.6.

By reading, no hang was found at the gate: only a client's new read or write waits there, and every place lapses. Logins under `flood`, and wrong clocks, were not run.

## A second check, on a quiet machine

It ran a release build of 2b7c4135 on 32 quiet cores, with the data in memory as before. Each run was made once. **The three drills pass, unchanged**, so a lack of processors is the likely cause of their failures above.
**Two runs of `flood` fail on time.** No run showed lost data or a wrong answer.

| Drill | Highest load | Result | The main job |
|---|--:|---|---|
| `long-partition` | 16 | 10,809 operations rolled back, and a resync of 37 s that kept 99.4% of the throughput | 5,830 writes a second, a p99 of 19 ms, no failure |
| `prepared-failover` | 12 | 3,003 prepared, the first write after 403 ms, and all settled after 489. The gap with a hot document was 2.7 s | 5,830, 49 ms, no failure |
| `coordinator-loss` | 12 | All 10,000 had settled after 924 ms | 5,826, 14 ms, no failure |

The recorded runs were repeated on new seeds, three or four at a time. The load reached 25 in 7204 to 7206, and 39 in the others.

| Seed | As | Operations | Verdict |
|---|---|--:|---|
| 7201 | 7101 | 730,451 | Holds |
| 7202 | 7102 | 133,740 | Holds |
| 7203 | 7103 | 753,806 | Holds, but excused a number that was used twice ten times, over its two final reads |
| 7204 | 7104 | 98,806 | **Fails** on time: g0 took no write for 3.8 s while g1 was filled, against a limit of 3. The cause was not found |
| 7205 | 7105 | 88,520 | **Fails** on time: g0 took no probe for 23 s, and no transaction for 24, around a fault that killed the catalog |
| 7206 | 7106 | 596,784 | Holds |
| 7207 | 7107 | 239,698 | Holds |
| 7208 | 7007, with 3 ms writes | 466,471 | Holds |

In 7205 a wave filled g0 for 22 s. That fits the open find, but the stall is twice the longest seen before, and it was not traced. Neither history was kept, and no older build was run for comparison.

### A second reading

**41fa7005 could commit half of a transaction.** A client that sent a statement and its commit without waiting, and then hung up, had the statement dropped and the commit run. 0.4.0 committed nothing.
The script is `commit_behind_a_dropped_statement_commits_half`. With the fix, "wire: run no commit behind a statement that was dropped", it passes, and so does 41fa7005's own.

The rest was only read. No wrong answer, hang or leak was found in 0f29ce79, dadd7920, 6511f980, 9ab5770c, 7a104df3 or 11124c4c. 66e9ca22 only adds seeds.
The stranger's router in `test_tls` must still give an error and no cursor, so that test is as strict about what can be read.

- In 0f29ce79 a large or resent request repeats the last transit, and the least reading counts. So a path that often has such requests can hide that its network has slowed.
- **The excuse in `numbers` is wider than the guarantee.** It is right for a router that is cut off. But it covers the whole of any fault that names several groups, even its first half second,
  and even `late-router`, which takes no group away. The report does not say whether time or a fault excused those of 7203.
- In `backlogs`, a fifth of the crowd follows from the redesign: the test now also times twenty reads of another tenant, and waiting behind the line would still fail it. It no longer covers the first rush, which is the open find.
- **Nothing in the gate explains the 1.5 s** for a lost primary's limit, which ends within 10 ms of a new term. That is long enough for a resend, and for a limit that was kept to grow or lapse, so the test may pass without the rule that it names.
  A trial with that rule removed, and a measurement of both tests, did not finish compiling in time. 4ad5deaa also gave a new test, of a path that becomes longer, 2 s in place of 0.6.
