# The simulator

*2027-01-04 · testing · current*

`crates/sim` runs the server's own cores (`node`, `router`, `wire`) in one thread, on a simulated network, disks and
clocks. Clients send real MongoDB frames and follow a driver's retry rules. A seed picks the cluster's shape, its
settings, a workload and a set of faults.

```text
cargo run -p waybill-sim --release -- --seeds 0..100000
cargo run -p waybill-sim --release -- --seed 42 --trace
```

A seed is 4 to 14 simulated seconds of faults and about 210 client operations. The first 200 seeds took 12.6
CPU-seconds, 63 ms each. What it found is in [bugs-found-by-simulation.md](../reviews/bugs-found-by-simulation.md).

## Decisions

**Judge by what clients were told.** The simulator could read commit times from the log, and check every read against
them. But then a wrong timestamp would be wrong in the checker too. So every write adds its own number to its document,
and the final documents give the order of versions. One graph, of each operation's snapshot and commit, must have no
cycle. That one test covers torn transactions, lost updates, long forks and session order. A document that a query did
not return counts as an observation too, which is how a missing index entry is caught.

**Transactions that abort are checked like the rest.** An application acts on what it reads before it learns that it
will abort. This found a bug within 200 seeds.

**Real time is checked per document, not in the graph.** A fresh read must see each write that was acknowledged before
it began. It is not promised to follow writes to documents that it did not read, so edges for real time would reject
correct runs.

**Durability is checked at the moment of acknowledgement.** Write numbers carry a marker, and the simulated disk notes
which it has synced. So an early acknowledgement fails at once, with no need for a power loss at the right instant, and
with no knowledge of the log's format.

**Faults are aimed.** Most of a run's time is idle. In two seeds of three, many faults wait for a seal, a vote, a
decision or the like, and strike one of its ends. Some are composites that chance would rarely assemble: a lost disk
while one peer lags and the other is down; a death part-way through a resync; a primary and a router that sleep through
an election. Before the second of these existed, 2,000 seeds resumed a resync twice; after, 52 times.

**Some clients never give up.** One that does hangs up, and so hides a request that would never have ended. Each seed has
two twins whose clients wait; see [why each request ends](why-each-request-ends.md).

**Scripts name members by role.** `g0-a` is whichever member was first elected, so a change in timing does not rewrite
every script.

## Showing that it can fail

`tests/sabotage.rs` switches off each `Rule` in turn, and requires a wrong answer (a stall does not count) or a changed
script. It searches for the seed, because any change to the code changes what a seed does. At commit 1b49b5a:

| Rule switched off | Caught by | As |
|---|---|---|
| `ReplicatePrepare` | seed 2 | acknowledged, and not durable |
| `InheritLocks` | script `inherited_prepare` | a failed assertion: a wait on a lock that nobody holds |
| `WriteOnceVote` | seed 4 | an aborted write took effect |
| `KeepOutcome` | seed 13 | an acknowledged write lost |
| `Ceiling` | seed 52 | a stale fresh read |
| `ReadRaisesClock` | seed 2 | not a snapshot |
| `CommitRaisesClock` | seed 8 | a stale fresh read |
| `WaitForPrepared` | seed 6 | not a snapshot |
| `HideOverlay` | seed 24 | not a snapshot |
| `ConfirmLeadership` | script `deposed_primary` | changed output |
| `CountStatements` | seed 5 | an acknowledged write lost |
| `ReplayReceipts` | seed 3 | not a snapshot |
| `ValidateAdvance` | seed 0 | not a snapshot |
| `EscrowGuards` | seed 1000000011 | not a snapshot |
| `PinReads` | seed 1000000003 | not a snapshot |
| `IncrementsInOrder` | seed 1000000022 | not a snapshot |
| `AbortOnlyOnRefusal` | seed 7 | status disagrees with the client |
| `SyncBeforeAcknowledging` | seed 1 | acknowledged, and not durable |
| `RestartGate` | script `restart_gate` | changed output |
| `VoteFloor` | seed 8 | members applied different entries |

Two rules showed where the simulator was weak.

- Without `ConfirmLeadership`, 400 seeds passed, and so did the first two versions of its script. While clocks are
  right, the logged ceiling acts as a lease: a deposed primary cannot renew it, and so cannot answer. The stale read
  needs a slow clock on both the primary and the router, and a router that has heard no later time from the catalog.
- Without `EscrowGuards`, 2,000 seeds of the general workload passed: three debits rarely met on one document with a
  tight guard. Once some seeds crowded one account, 26 of 500 failed.

## What it does not cover

- Sockets, real threads and RocksDB. A router's workers take turns, so a race between two at the same instant is unseen.
- Two members of a group losing their disks together, and an operator's vouching. Both are outside the promises.
- Speed, beyond ten seconds to commit after healing. It does not check that healthy groups serve during another's outage.
- A transaction's first statement sent to two routers, which drivers do not do.
