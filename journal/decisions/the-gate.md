# One gate: work waits before it holds anything

*2027-01-10 · speed · current*

[A later page](a-gate-for-rushes-and-jitter.md) adds a ramp for rushes, changes how a path is judged, and has newer figures for what is not met.

**Problem.** At full size a backlog fed itself. Queues formed between a transaction's statements, which lengthened every lock and bred reruns, and a third of the moves were not done.
Five limiters acted on load, most of them only after a write had asked its claim replicas. A move begins at its pallet's group, so none held it back for a full hub.

**Chosen** (`router/src/runtime/admission`). A new command takes a place in its router before it claims anything, and a transaction keeps its place until it ends.

- *Lanes.* A thread has one, and so has each group that is full. The cached route says which group a command needs. A transaction also waits for any full group that 4 of the last 32 of its kind used.
- *No lane is limited until a delay stands:* the thread's turns (6 ms, while it is 95% busy), a primary's queue of new requests (5 ms), or transit (8 ms over the path's least, and twice that for the whole network).
  A primary says how long it held every fourth request, so a sync or a lock is in none of these.
- *The rule.* A limit is divided by the root of delay over target, and grows by half of its own root, faster while there is slack. If the floor does not shorten the transit, that becomes the path's base.
- *Places come back* when their holder waits for a lock or an election, and otherwise after 200 ms, or longer behind a long queue.
- *Reruns* have a lane for the document that they lost, with the old limiter's rule.

It replaces [384 starts a turn](admission-control.md), [windows and their trickle](backpressure.md), the retry limiter, and [shedding at one second late](overload.md). The primary's head start for transactions,
patience, the spacing after an election and the widening of sweeps stay. A cap of 192 admissions a turn also stays, so that a rush is seen before all of it is in.

## The rules that were tried

They are switches in the commit "router: admit new work through one gate, with switches for its rules". The Go job ran flat out with 10,000 clients and even items, on a `quick` build and ten quiet cores, three such runs at a time.
Each cell is **one run** of 5 s, and repeats differed by up to 15%. Cells are writes a second; reruns for each move.

| The limit follows | One router thread, five groups | A hub with half a core | One group, whose primary has one core | The router, with round trips of 30 ms |
|---|--:|--:|--:|--:|
| No gate, and only 500 clients | 4,062; 0.001 | 2,033; 0.005 | 4,849; 0.001 | |
| No gate | 3,172, with 21 moves; 0.22 | 1,268; 0.78 | 3,691; 0.025 | 3,645, with 162 moves; 0.34 |
| Nothing: 96 places | 3,305; 0.000 | **2,127; 0.003** | 5,024; 0.004 | **449**; 0.07 |
| Goodput, probed every 200 ms | 3,531; 0.001 | 979; 0.55 | 4,289; 0.009 | 3,674; 0.002 |
| Turns alone | 3,291; 0.002 | 1,036; 0.37 | 3,442; 0.025 | |
| The primary's queue alone | 3,392; 0.004 | 1,244; 0.17 | 4,845; 0.005 | |
| Transit alone | 3,345; 0.005 | 1,337; 0.19 | 5,063; 0.003 | |
| **All three** | 3,298; 0.001 | 2,028; 0.09 | 5,028; 0.007 | 3,720; 0.001 |
| All three, with no guess at a transaction's groups | | 945; 0.29 | | |
| All three, with turns of 3 ms; of 12 | 3,862; 3,359 | | | |
| All three, with transit of 16 ms (and in the third, a queue of 15) | | 1,880; 0.10 | 4,594; 0.006 | |

Every row but the first two has the cap of 192 a turn, which alone keeps a full router's moves alive. A fixed number is as good as any until round trips are long. Goodput is too noisy to steer by while locks thrash.

On [the slice](the-slice.md), with 32 cores and one run each:

| Part | No gate | The gate |
|---|--:|--:|
| `hub` at the peak, 3 ms, two thirds of a core: writes; moves a second | 1,535; 746 | 3,086; 1,522 |
| Its reruns; operations that failed or never started | 6,210; 21,614 | 40; 0 |
| `groups` through one saturated delay line: writes; moves; reruns | 4,599; 603; 359 | 4,969; 690; 71 |
| `router` at six times the peak: writes; reruns | 8,512; 575 | **7,296**; 11 |
| `groups` with the busiest item at 378, without and with lanes for reruns: reruns; that item's moves a second | 5,885; 123 | 617; 135 |

So a router with sixty groups loses 14% of its most by short turns, since its packets carry less.

At a load that was kept up with, and 1 ms, a move's median was 35, 33 and 35 ms without the limits, and 34, 29 and 32 with them, alternately. Nothing was held back.

## What failed, and wrong guesses

- **We expected the primary's own report to show a full hub.** When the hub lacks processor time, its queue forms in sockets and among its workers, and the report stays at zero. Only transit showed that.
- **Lifting a limit when its floor did not shorten the transit.** The first rush was often still draining then, and the whole line went in: that is the hub's 0.09. The floor is now tried for longer, and the limit doubles from there.
- **A resent request's timing was thrown away**, so a queue of over a second looked like none. An independent check found that, and also that costly commands lost their places while they were queued.
- **Start-time fair queueing** lets many tenants with one connection each starve a tenant with many. We saw that by reading, and the line now serves whoever was served least recently.
- **Lock waiters are not free.** With 10,000 on one document, their reviews were much of the primary's work. Those deep in a queue are now reviewed less often, which was not measured alone.
- **Learning to lock a read when its write first waits** ("router: try learning to lock a read as soon as its write waits") took the reruns below from 0.29 to 0.17, which is within their spread. It was removed.

## What is not met

[A later run on release builds](../measurements/gate-links-and-riders-together.md) has newer figures for all of these, and found 1.3 reruns for each move.

**Moves that all read and then write one document,** with 10,000 clients, had 0.97 reruns each before. They now have 0.07 to 0.29, for a target of 0.02; p99 over p50 is 1.7 to 1.8. We take the rest to be a cold start:
thousands read the document without its lock before any has written it. Holding first attempts back for a guessed document would make the same tenant's other moves wait too, so that was not built.
A group that called a document contended once many open transactions had read it might cure this.

**Other items' p99** rose from 50 to 114 ms in `make drill NAME=overload`, when the busiest item was offered twice what it can pass. On the slice it rose from 33 to 175 ms, and to 135 without lanes for reruns.
With the limits on load switched off, the drill gave 85 and 181 ms, so the gate is not the cause. That was not traced further.

**Goodput** was to be 95% of the best. In that drill, with 3 s at each load, a full primary did 88 to 100% with 500 clients and 69% with 16,000, and a full router 82 to 85% with either.
That is one run, on ten cores of a crowded machine, before a router's threads shared their links. We did not separate the cost of so many connections from that of the gate's short queues.

In the same drill, moves were 16% of the writes beside a full group at 3 ms. Its burst left no backlog, but the peak that holds the p99 was under a third of capacity there, so that shows little.
After the changes to the floor and to a rush, the hub with half a core did 2,479 writes a second with 0.009 reruns, on another machine than the table's.
