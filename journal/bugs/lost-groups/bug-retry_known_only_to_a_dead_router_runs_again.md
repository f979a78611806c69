# A retry that only a dead router knew of runs again

*2027-01-09 · lost-groups · open*

**Found by** reading the guarantees, 2027-01-09. A retryable write is acknowledged, its router is killed, and the only group is lost. The same write is then applied again.
With more groups it also takes three silent claim replicas. Its first effect went with the group, and a restore that brings that back [bars the number first](bug-retry_applies_twice_after_the_only_group_is_lost.md). So no data holds it twice.

**Cause.** Only the router and the group took any step for it. What is left is the same as if its session had never written.

**The attempt.** A write carries its client's latest cluster time. While a witness was silent, `check_receipts_reach` was made to send back any whose time was before the epoch. Each case was staged on a real cluster.

| Sent after the loss | As it is | With the attempt |
|---|---|---|
| A late copy, with its old time | Runs | Sent back |
| A retry whose client has since had any reply | Runs | Runs |
| The first write of a client that has just connected | Runs | Sent back |

The refusal itself gives the client the new time, so the next try runs. It stops only copies that nobody is waiting for, and takes its one retry from every new client for the rest of the cluster's life. It was dropped.

**Why it stays.** The second row differs from a new session's first write only in a random ID. Refusing both ends all retryable writes. Recording each number in the catalog first would stop them whenever that elects, against promise 5.

**Test.** [The script](../../../tests/bugs/retry_known_only_to_a_dead_router_runs_again.py), which is expected to show it.
