# Epochs: what a lost group had promised

*2027-01-08 · transactions · current*

**Problem.** A group promises to write nothing beneath a time that it has been read at, and its seats promise an ID to one attempt. Both promises go with its disks.

The README's known issue was a snapshot far ahead of the other groups' clocks, which saw half of a transaction that had been in doubt. [Ratifying with the commit time](ratify-every-commit.md) closed that story, whether the transaction
aborts or commits. But it has a sibling that no commit protocol touches. The lost group answers a snapshot at time R. Its *successor* then commits a new transaction with another group, beneath R, and the snapshot goes on to read that other group.
With only the ratification, the tests in `crates/router/tests/router/epochs.rs` see half.

## Snapshots

Accepting a loss begins an *epoch*. The catalog picks a time an hour above its clock, and every group that is left raises its clock to that before the successor is listed. Every reply names the latest epoch.

- A snapshot that is within an hour of a time which the catalog has answered for is *safe*: any later epoch begins above it. It goes on as if nothing had happened.
- Any other snapshot ends when its router hears of an epoch, with `SnapshotUnavailable`. A plain read starts again by itself. The reply that could show half is itself the news.
- A time that a client names carries no epoch, and may have been read at through a router that is gone. So it is served only once it is safe, as is the time that a snapshot session is given.
  Every router reads the catalog each second, so that waits only after a clock has leapt by an hour, or the catalog has been down for one.

| Option | Why not |
|---|---|
| Commit some margin above the clocks | [Tried before](../bugs/lost-groups/bug-read-sees-half-across-a-loss.md). With no bound on reads, no margin is enough. |
| A bound in the catalog for every read | Plain reads and transactions would wait for the catalog, against promise 5. |
| Groups refuse every request from an earlier epoch | The first design. It adds a field to each request, and would end every cursor and backup in the cluster, though nearly all are safe. |
| The bound as a document, renewed an hour ahead | Also the first design. It needs a writer, and room in the catalog. The catalog's logged ceiling already is such a record, and is kept when its disks are full. |

**Cost.** One byte in each reply, and nine after a loss. Cluster time leaps an hour at each acceptance, and runs at half speed until the wall clock has caught up, two hours later.
A router's transactions now need the old numbers too, which it reads from the catalog once. The simulator's `--busy-item` figures, [with ratification and epochs together](ratify-every-commit.md#what-it-costs), never reach a loss.
Dates, expiry and the history that is kept go by other clocks. A router that has not yet heard of the leap may wait for its next ping before it serves an unsigned time.

## Seats

A successor's seats begin empty. With two of five lost, they and one seat that had missed a claim are a majority that knows nothing. A transaction could so commit after a rival had been told that it was aborted,
and a stray statement of one that had committed could be run afresh, or be called aborted. Both were staged.

The first design rebuilt each lost seat from the other four. That must come between listing the successor and opening its seats, which any router may do at any time, and a seat may be moving. Two rules in the router need no such order:

- A transaction is sealed only in the epoch in which it began.
- An ID at or below its session's [old number](../bugs/lost-groups/bug-retry_applies_twice_once_its_receipt_is_lost.md) counts as committing, whatever the seats say. The epoch begins before those numbers are collected, so a claim that they miss is answered in the new epoch.

**Limits.** With three of a session's seats lost there may be no old number. [An independent check](../reviews/check-of-two-rounds-and-epochs.md) says what else that leaves open.

## Tests

Each of the five rules has a story in `epochs.rs`, which `switching_off_any_rule_for_losses_is_caught` also runs without it. The models `epochs` and `lost_seats` hold in 20,352 and 14,514 states, and break without any one of their rules.
