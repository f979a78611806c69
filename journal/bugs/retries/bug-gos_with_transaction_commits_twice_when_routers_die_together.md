# Go's `WithTransaction` commits twice when routers die together

*2027-01-10 · retries · open*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** Four of six routers were killed at once. Some calls of `WithTransaction` then ran their function again although it had committed, and returned success.

**Cause.** The commit's reply dies with one router, and its retry meets a second. The next `CommitTransaction` finds a third's pool paused. The driver labels that error `TransientTransactionError`, even for a commit.
No router that is alive has been asked anything. The next thing that one sees is a first statement under the session's next number.

**Defences that were weighed,** by reading. None was built.

| Defence | Why not |
|---|---|
| Refuse a transaction whose statements equal those of the session's last | Two equal payments in a row are sound. And a rerun need not be equal: the script's has a new `_id` |
| Count a commit as made only once its reply has been delivered | The router that knew is dead, and the groups cannot tell whether it had replied. Undoing the commit could lose an acknowledged one |
| Refuse a first statement whose `afterClusterTime` is below the commit time of the session's last number | See below |

The last rests on a real sign: with causal consistency, which is the default, that field shows that the session never saw the commit's reply. But it does not show that the work is the same.
An application that gets `UnknownTransactionCommitResult`, reads its data to learn that it committed, and goes on to new work in that session sends the same commands. So a router would have to fail sound programs.
Nor could it make the call right, only fail it: it cannot answer the rerun's statements with the first run's results, and an error for work that has committed invites another run.
It would also need the commit time of every session's last number at each first statement, where the ledger keeps one bit. So we know of no defence that leaves sound programs alone.

**The independent check of retries, 2027-01-10, found that overstated.** A read in the session advances its time, so the program above would pass. The only sound programs that the third defence refuses go on in the same session
after an unknown commit, without reading in it. They would get an error with nothing run, which is the trade that Go's bulk write has been given. It could be kept to Go 2.3 and later, and costs a stored commit time for each session.
**So this defence is still to be tried.**

**Versions,** by reading `checkOut` in `x/mongo/driver/topology/pool.go`. The label is in 2.3.0, 2.4.1 and 2.11.0. It is not in 1.17.4, 1.17.10, 2.0.0 or 2.2.3.

**The safe way.** When the function runs again, first ask `transactionStatus` of its last run, and do nothing if that committed. [The example](../../../examples/go/move_pallet.go) does so.
With that guard the script's program paid nothing twice in 420,587 calls, and the guard stopped 4 reruns.
A unique key for each piece of work, such as the payment's `_id`, made outside the function, also stops the second commit.

**Test.** [The script](../../../tests/bugs/retries/gos_with_transaction_commits_twice_when_routers_die_together.py), which is expected to fail.
