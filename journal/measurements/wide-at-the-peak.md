# Queries without the shard key, at the full peak

*2027-01-04 · sharding · record*

[Global indexes](../decisions/global-indexes.md) and [cheaper queries to every group](../decisions/queries-to-every-group.md) were each measured small, or for 30 s.
This is what happened when we asked them for 70,000 writes a second for ten minutes: at first **they held it for five**, and [after two changes](#holding-it), for all ten. All runs are of the Go job
with `--wide --even-items`, on 60 groups over four-core virtual machines whose hosts took up to a third of their processors. Each ran once.

| Machines for nodes, and routers | Cache, MiB | Documents | What happened |
|---|--:|--:|---|
| 45, 24 | 64 | 2 million | Held for all of its 30 s, on 59 cores |
| 45, 24 | 64 | 12 million | Six groups were added after 45 s, and within 30 s it was behind, with errors |
| 45, 24 | 64 | 5 million | Behind within 25 s: two slow machines [spent their threads on refusals](../decisions/hub-collapse.md#turning-requests-away-was-a-load-of-its-own) |
| 45, 24 | 1,024 | 2 million | Five routers, each with one thread, fell behind at once |
| 45, 30 with two threads | 1,024 | 2 million | Behind within a minute, waiting for one slow machine |
| 60, 28 with two threads, less the nine slowest machines | 1,024 | 2 million | 69,600 a second for five minutes, and then 47,000 to 64,000 |

The first three builds lacked link-time optimisation. We stopped all but the first and last runs early, unaudited. So the
last was the fourth try at ten minutes, on machines chosen for it.

## What we had wrong

**Short runs flatter an index.** With few documents most customers have a short list, in a few groups. With more, a page is 20 rows in some 19 groups.

**We thought that only the depot's page went to every group.** By a router's counters late in the last run, about seven in ten
customers' pages did too. Our reading is that an entry is posted before its document commits, so a busy customer's newest entries
are mostly of documents that are not there yet, and the page comes up short. The slower the inserts, the more customers that is true of.

**A fresh read of a busy page takes about two rounds, not 1.2.** It [settles on the latest change](../decisions/fresh-reads.md) that any group
saw, so once one group is slow, all the others have read too early and are asked again. Each primary served 18,500 pages a second where we
had counted on 7,500, and 12,300 of them were kept pages, which are unchanged ones.

Both costs grow with delay, and delay grows with them. That is why the cluster does not come back by itself. We do not know what tipped it in the
sixth minute. History first expires then, but the nodes' CPU had been rising by 1 to 4% a minute from the start, and the hosts were not ours alone.

## Holding it

We changed one thing for each of those two costs.

- **Groups [read as early as is allowed](../decisions/fresh-reads.md#reading-as-early-as-is-allowed)**, and say until when their pages hold.
- **A keeper does not count its newest entries towards a page** (`7b1279a`). It remembers what was posted in the last 40 to 80 ms, and sends those on top.
  A fixed allowance would have had to suit the busiest customer, and made every page ask more groups. Remembering each value's need in the routers
  would not do either: with 30 routers, each sees the tenth busiest customer about once a second. We also found that a short page had no second try at
  60 groups, since three times its 23 entries was more than the limit of 60. It now gets one of 60.

| Ten minutes, one run each | Before | After |
|---|--:|--:|
| Writes a second | 62,952 | **70,003**, with no backlog and no failure |
| Move p50 and p99, ms | minutes | 20 and 69 |
| Pages served by a primary, a second | 18,500, late in the run | 6,000, from the first minute to the last |
| Customers' pages that went to every group | about seven in ten, late in the run | none, on the routers that we looked at |
| CPU for a write, µs | 1,245 | 774 |
| Over that with all reads by key | 1.70 | 1.24 |

About 8% of pages are still read twice. The second run had 60 machines for nodes and 34 for routers, none left out. It was the first try.
**The two ran on different hosts, hours apart**, and by-key work cost 733 µs in one and 623 in the other. So some of the gain is the machines',
and we did not run the old build beside the new at this size.

## What we would try next

A depot's page still costs a request to each group, so at 300 groups and ten times the traffic it would be 28,000 a second at every primary.
Only sending each busy value's queries to one router, which keeps the page standing and shares its refreshes, would make that level.
