# Model checking

*2027-01-04 · testing · current*

**Problem.** We found no published specification that combines two-phase commit with elections, rollback and lost
disks, and the simulator samples orderings without exhausting them.

**One model or several.** A single model with two groups of three real members would be the product of the rows
below, far past what can be enumerated. So they are layered: `group` shows that members keep one growing,
majority-committed prefix; `commit` takes that as given but keeps what an election does to the rest (any part of the
tail survives, open transactions are lost, the old primary goes on answering); `escrow` takes `commit` as given.

`cargo run --release -p waybill-model` takes about five minutes on eight cores. Every property holds:

| Model | Bounds | States |
|---|---|--:|
| `commit` | 2 groups, 3 elections | 193,196 |
| `commit` | 3 groups, 2 elections | 3,241,960 |
| [`claims`](one-fate.md) | 3 seats; two starts, a stray statement and the next number | 152,169 |
| `claims` | 3 seats; a start, a stray statement, a retryable write, and a later write that overtakes it | 129,543 |
| `claims` | 5 seats; two starts | 434,808 |
| `seats` | 3 groups, 3 moves, 2 claims | 5,804 |
| `escrow` | 4 transactions and a reader | 36,793 |
| `group` | 2 terms, 3 restarts (of one member or all), 1 lost disk | 21,447,141 |
| `group` | 3 terms, 1 restart, 1 lost disk | 31,735,445 |
| `group` | 2 terms, 1 restart, 2 lost disks in turn | 15,186,394 |
| `group` | 3 terms, 1 restart, and a restored machine or two old disks that a laggard knows of | 8,603,928; 8,782,384 |
| [`replacement`](replacing-members.md) | 2 terms, 1 restart, 1 forgotten roster | 1,425,334 |

**Each rule is needed.** `cargo test -p waybill-model -- --nocapture` switches them off in turn and prints the trace.

| Without | What breaks |
|---|---|
| replicating a prepare before voting | a deposed primary votes yes, and the commit is on no majority |
| replicating a refusal | a deposed primary refuses while its successor prepares |
| the write-once vote | one router sees the refusal and another the prepare |
| keeping outcomes | the slower participant is told `Superseded` and aborts half |
| aborting only on a refusal | a timer aborts what the votes have committed |
| replicating an outcome before acknowledging it | it is rolled back after the others have forgotten |
| confirming before acknowledging an unknown attempt | a deposed primary lets the others forget |
| confirming before `Superseded` | a deposed primary shows a committed transaction as aborted |
| every group's refusal before an abort is reported | a group is lost, and the others commit what was called aborted |
| writing a lost group off before its successor is listed; aborting what is open then; ignoring other decisions afterwards | the groups that are left abort what was acknowledged |
| the restart gate; hearing every peer; adopting their term; not voting in it | two primaries in one term |
| the floor | a primary is elected without an acknowledged entry |
| a laggard's telling the gate, or voting or standing by what it has heard | the same, after two old disks or a restored machine |
| either claim; a rival's hearing a majority, or spoiling the row | two attempts run, or one commits without a statement that failed |
| withholding the label after `Committing` or `Passed` | a transaction that was called transient commits |
| closing a seat first; any of its three checks of the version | it is open in two groups, or lacks a claim |
| guards under every outcome | a counter goes below zero |
| pinning reads | write skew |
| applying increments in commit order; readers waiting | a reader sees a sum that never held |

**Left out.** Clocks and read timestamps (other than in `escrow`), claims together with moving seats, the mark's own
logic (a restart either has a proof or has none), resync, and more than one entry a term. The simulator covers those.

**Two faults in the models themselves.** At first, switching off replicated refusals broke nothing, because a
successor never had the transaction open; statements can be resent to it, and now are. And at three terms `group`
reported a lost entry that was not: a stale primary of term 2 need not hold an entry of term 1 that only committed in
term 3. The property now counts an entry from the term in which it committed. Neither model found a fault in the
protocol.
