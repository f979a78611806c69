# Bounding open transactions

*2027-01-10 · speed · current*

**The bound is not in the product yet.** It was built in 93bbda00 to 0e59e8e5, and 5245635c took it out until its rule has been chosen at full size. `git revert 5245635c` brings back all that this page names,
with fixes for `bulk_write_command_passes_a_full_groups_line` and `reruns_wait_behind_another_document_with_a_compound_id`.

**Problem.** On sixty groups a backlog fed itself by lock thrashing. [The gate](the-gate.md) steers by delays, and takes a place back when its holder waits for a lock, so the more that blocked, the more it let in.
A patch that allowed each router 100 open transactions took the median router's p99 from 6.8 s to 0.5 there. It had no regard for promise 5, and a fixed size.

**Nothing here has run at full size, and the rule for the size is not settled.** Every real run below is a `quick` build on ten cores of a machine whose load was 55 to 146. Trust the reruns, and not the rates.

## The design

It is in `router/src/runtime/admission/bound.rs`. A transaction passes the gate's lanes as before, and then takes a place under one bound for all of its router's threads. It keeps that until it ends.
While it waits for one it gives up its lanes' places, so reads and plain writes never wait for the bound. In line, tenants take turns. A tenant's reruns go first, oldest first, and then its kinds of transaction take turns.

| What could use up the places | Its share | It counts for |
|---|---|---|
| One tenant | Four for each that is free, so four fifths if it is alone | |
| Idle clients | Half | 250 ms |
| One document's waiters | An eighth | Eight usual waits, from 50 ms to 1 s |
| A group with no primary | None | While there is one, every other wait counts for 50 ms |
| A silent group | | 50 ms |
| Any other request, or a commit | | 250 ms |

Each of these rules but the two limits of 250 ms has a test in `crates/router/tests/router/open_bound.rs`, which was seen to fail with that rule taken out.
A transaction that has stopped counting counts again at its next step. One in line may be let in early if its driver has no other connection, as a rerun may. That has no test yet.

## The rules for its size

Three live settings choose among them: `open_transactions_max`, `open_transactions_per_ms` and `open_transactions_blocked_percent`.

| Rule | Settings | |
|---|---|---|
| Off | 0/0/0 | The gate as it was |
| Fixed | 128/0/0 | One tenant then has 102, as in the patch |
| Following the round trip | 128/24/0 | It is larger beyond 5.3 ms. The round trip is the mean transit to the groups in use, which has no lock wait in it |
| **Shrinking while blocked,** the default | 128/24/30 | The same, and it halves in about 0.4 s, down to 16, while holders wait for over five documents and over 30 for each hundred of them |

**In the router's tests,** which are deterministic, 1,000 clients of two routers change three of 150 documents. Round trips take 4 ms, and a primary does ten rows a turn. These were taken before waits counted for eight usual ones.

| | Commits a second | Reruns |
|---|--:|--:|
| Only 64 clients, and no bound | 637 | 156 |
| Off | 208 | 813 |
| Fixed at 40 | 657 | 126 |
| Fixed at 40, with places given back in lock waits | 429 | 445 |
| Shrinking, from 400 | 670 | 99 |

**In the drill,** sixteen routers share a hub whose deciding thread has 0.3 of a core, and 50 items. There are 4,000 clients, round trips of 3 ms, and twice the rate for 3 s. Each entry is one run, and a column's rules alternated in one cluster.
An entry is the moves a second after the trigger; the reruns for each move of the whole run; and the machine's load in brackets. Every audit was clean, and no operation that had started failed.

| | The hub, at 500 moves a second | The hub, at 700 | The whole mix, at 400 |
|---|---|---|---|
| Off | 546; 0.08 (65). 382; 0.61 (68) | 377; 0.61 (55). 240; 0.59 (124) | 503; 0.43 (128). 280; 0.46 (112) |
| Fixed at 128 | 542; 0.39 (64) | 378; 0.61 (74). 228; 0.55 (137) | |
| Fixed at 25 | 519; 0.06 (59). 577; 0.07 (60) | 418; 0.14 (101). 352; 0.14 (146) | |
| Shrinking | 562; 0.06 (68). 552; 0.08 (68) | 577; 0.08 (56). 458; 0.09 (130) | 518; 0.15 (126). 437; 0.12 (101) |

So **a fixed size must be chosen for the number of routers.** Sixteen times 102 is more than the job's 1,250 pallets, and bounds nothing. Shrinking did as well as the right fixed size without being told it, and so is the default.
At 700 no rule kept up even before the trigger, on that machine. **The drill's targets, of 700 moves and 0.05 reruns, were not met.** Following the round trip has only its test, with 40 ms.

| What it costs | Off | The default |
|---|---|---|
| Three groups and 256 clients, flat out, alternately (87 to 69): writes a second | 6,562; 5,317; 6,441 | 6,255; 6,280; 6,337 |
| `read_then_write` with 4,000 clients, once (130): moves a second; reruns for each | 156; 0.016 | 135; 0.014 |
| `absent` (130): the slowest transaction beside idle ones; beside a paused group | Not run | 32; 16 ms |

## What failed, and wrong guesses

- **Locks alone make no collapse.** With primaries of endless speed, the crowd with no bound did 3,676 commits a second, and with a bound of 40 did 2,030. A third document in each made 1.6 reruns for each commit, and still cost nothing.
  It takes a primary for which a rerun is work lost. So a bound that is too small does cost throughput, wherever processors are to spare.
- **Two routers showed no thrashing** in the whole mix, with 0.02 to 0.03 reruns under any rule (57 to 98). We take it that they were the bottleneck, and their own lanes bounded the work.
- **Stopping all admission while many are blocked** did next to nothing: 1,530 reruns against 1,597. Waits show only later, so each time that it reopened, the whole line went in. The size itself must move, and slowly.
- **Counting every lock wait for a second** let one idle holder of many locks fill the places, and shrink them too. Hence the usual wait, which only granted locks feed.
- **Noting an outage where a request is held up** missed transactions that first probe their group. They took 50 ms each to lapse. Now a group is noted as it is asked.
- Not built, by reasoning alone: one line for the lanes and the bound, where a transaction at its head would hold up plain writes; and a line for each thread, where the thread that frees a place takes it again.

## What remains

1. **Choose the rule at full size,** and delete the other settings. Shrinking may cut too far on a starved router, or where each generator has few items of its own. Try 20, 30 and 50.
2. **The bound is weak while any group is down,** since all waits then lapse in 50 ms, and those that waited for it all resume at once. A primary that told a stalled holder from a moving queue would replace both that and the usual wait.
3. **One document's deep waiters are not bounded,** but for their reruns. `busiest_item` and `backlog_from_many_clients_never_drains` were not run.
4. A transaction that has waited for the bound counts in no lane, and may pass a group that filled meanwhile. A slow group that is not silent can hold most of the places.
5. **Nothing has been deleted.** `admission` grew from 1,566 lines to 2,065, with its unit tests. Try without the lanes for new kinds and for documents first, and then without the itineraries.
6. Review only a lock queue's first waiters. Give the simulator small bounds: it has the default, and was not run. No test has several threads share the bound.

## Measuring it

```sh
scripts/cargo test --workspace --test router open_bound
make drill NAME=overload ARGS="--stages thrashing --clients 4000 --seconds 4 --rules off default 128/0/0 25/0/0"
make drill NAME=overload ARGS="--stages thrashing --clients 4000 --seconds 4 --whole --moves 400 --rules off default"
waybill cluster settings --uri URI open_transactions_max=128 open_transactions_per_ms=0 open_transactions_blocked_percent=0
```

Each rule takes about 35 s in the drill, which needs root. `WAYBILL=target/quick/waybill scripts/drill overload ...` spares the release build.
On any cluster, the last command changes the rule between runs. `waybill_gate_waiting` and `waybill_gate_places`, with `cause="transactions"`, show the line and the present size while there is a line.
