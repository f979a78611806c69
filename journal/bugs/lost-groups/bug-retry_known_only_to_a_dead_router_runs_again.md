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

**A second attempt.** A cluster's only group was given three of each session's claim replicas, and the catalog the other two. Those are asked, and not waited for. It was staged on a real cluster.

| | As it is | With the attempt |
|---|---|---|
| The script | Runs again | Refused, in 3 runs of 3 |
| The same, with the catalog down during the write | Runs again | Runs again |
| CPU time for 2,000 inserts, one at a time, in two runs on a busy machine: the catalog | 0.3 s | 1.7 and 1.9 s |
| The same, for the whole cluster | 4.0 and 4.3 s | 5.5 and 6.1 s |

So it makes the bug need a third fault, as with more groups, and does not end it. It is not in the build: by reading, routers of 0.3.0 would move those claim replicas back, so it needs a gate,
and it changes every write and every loss in a cluster of one group, which no fault run has tried. It is the thing to build if this case must be narrowed.

**Why no fix is whole.** By promise 5 the group acknowledges writes while the catalog is down. Take two stories, in which the router is then killed and the group lost. In one a session's first write was acknowledged
meanwhile, and in the other it was not yet sent. Every disk and process that is left is the same in both, and so is the request that then arrives: a driver does not mark a retry.
It must be refused in the first story, and served in the second, or no new session could ever write.

**Test.** [The script](../../../tests/bugs/lost-groups/retry_known_only_to_a_dead_router_runs_again.py), which is expected to show it.
