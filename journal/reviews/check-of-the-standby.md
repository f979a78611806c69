# An independent check of the standby cluster

*2027-01-10 · backups · record*

It read [the design](../decisions/a-standby-cluster.md) and its code, and then ran two clusters of up to four groups on one crowded machine, through pymongo, on debug builds.
**No run showed half a transaction, a step back in time, a lost document, a transaction that ran twice, a false `aborted`, or a write from the old source after a promotion.**

## What it found

| Find | Now |
|---|---|
| With one of the standby's groups down, `promote` stopped a healthy source for good, and then waited. Neither cluster took writes | Fixed, and checked again |
| After a switch and a switch back, a dropped user could write again, and a changed password was the old one. The emptied source had kept its users as its own | Fixed, and checked again |
| With the manual's roles, the old source could not follow, and could no longer be given the role that it lacked | The manual is fixed, and was followed again |
| Sharding a collection that was being updated cost a whole copy of the cluster, in each of three runs | Fixed, and checked again |
| [A second standby is emptied with its stopped source](../../tests/bugs/backups/second_standby_is_emptied_with_its_stopped_source.py), and raises no alert | Fixed after this check: the follower exits, and keeps its copy |
| [A promoted cluster with an old catalog refuses new collections](../../tests/bugs/backups/promoted_cluster_with_an_old_catalog_refuses_new_collections.py) | Fixed after this check |
| With one of the standby's routers paused, `promote` took 10.0 s in two of eight runs | [Fixed](../bugs/backups/bug-tools_wait_for_a_first_router_that_hangs.md) after this check |
| A promotion just as a `$out` began left an empty `tmp.agg_out` collection, in three of twelve runs | [Fixed](../bugs/backups/bug-promotion_leaves_a_temporary_collection.md) after this check |

## What it ran

| Runs | What was judged |
|---|---|
| Six of 30 to 40 s, with 182 steps drawn from: killed, paused and rival followers; killed and paused primaries and routers, moves and drains on either side. Three ended in a planned switch, two with the source frozen, and one with it cut out by `--without-source` | The source ran transactions across groups, with shared increments, changes of shard keys and swaps of a spanning unique key, beside capped and expiring collections, drops, renames, index builds and `$out`. On both of the standby's routers, aggregations, cursors, snapshots, transactions and secondary reads checked the totals, and all but the last that time never fell. A change stream gave no event twice. After the promotion: every write acknowledged before the printed time, 1,200 statuses, and up to 150 retries |
| Twelve promotions amid changes of definitions, most with a router killed or paused | The standby matched the source at the printed time, or just after the change that it named. It did not change later |
| Eight promotions amid a whole copy, or as it was put in place | All 25 collections were of one copy, and the status agreed. Snapshots that spanned a new copy failed with `SnapshotUnavailable` |
| Statuses, commits and retries, sent to the standby before the source had them, and after one and two switches, with and without logins | Held transactions were `committed`, and none ran again |
| Seven roles without `clusterManager`; `follow` with its sides swapped; `promote` at a source | None changed a live cluster |
| Missing and dotted shard keys, twins, 16 MiB documents, `collMod`, and a restore in place at the source | The same bytes on both sides. An erased transaction was unknown on both |
| An old disk vouched for in the source while the follower was down, and in the standby's catalog | The follower kept its copy and exited, and `--planned` refused. The standby was copied again |

The change edited no existing test, so none is less strict.

Four runs gave no verdict. One waited for a line that a first copy never prints. Three vouched without waiting for the members' full call for an operator, and their group had no primary a minute later.
That did not happen once they waited, and was not traced further.

It did not run a delay between the clusters, TLS, key zones, three clusters at once, a cluster that is half upgraded, or the drill. It measured none of the targets.
`clusterManager` alone can stop any cluster for good with `changeClusterMode`, whether or not it has a standby. That is by design.
