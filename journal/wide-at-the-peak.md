# Queries without the shard key, at the full peak

[Global indexes](global-indexes.md) and [cheaper queries to every group](queries-to-every-group.md) were each measured small, or for 30 s.
This is what happened when we asked them for 70,000 writes a second for ten minutes: **they held it for five.** All runs are of the Go job
with `--wide --even-items`, on 60 groups over four-core virtual machines whose hosts took up to a third of their processors. Each ran once.

| Machines for nodes, and routers | Cache, MiB | Documents | What happened |
|---|--:|--:|---|
| 45, 24 | 64 | 2 million | Held for all of its 30 s, on 59 cores |
| 45, 24 | 64 | 12 million | Six groups were added after 45 s, and within 30 s it was behind, with errors |
| 45, 24 | 64 | 5 million | Behind within 25 s: two slow machines [spent their threads on refusals](hub-collapse.md#turning-requests-away-was-a-load-of-its-own) |
| 45, 24 | 1,024 | 2 million | Five routers, each with one thread, fell behind at once |
| 45, 30 with two threads | 1,024 | 2 million | Behind within a minute, waiting for one slow machine |
| 60, 28 with two threads, less the nine slowest machines | 1,024 | 2 million | 69,600 a second for five minutes, and then 47,000 to 64,000 |

The first three builds lacked link-time optimisation. We stopped all but the first and last runs early, unaudited. So the
[published run](../docs/scale.md) is the fourth try at ten minutes, on machines chosen for it.

## What we had wrong

**Short runs flatter an index.** With few documents most customers have a short list, in a few groups. With more, a page is 20 rows in some 19 groups.

**We thought that only the depot's page went to every group.** By a router's counters late in the last run, about seven in ten
customers' pages did too. Our reading is that an entry is posted before its document commits, so a busy customer's newest entries
are mostly of documents that are not there yet, and the page comes up short. The slower the inserts, the more customers that is true of.

**A fresh read of a busy page takes about two rounds, not 1.2.** It [settles on the latest change](fresh-reads.md) that any group
saw, so once one group is slow, all the others have read too early and are asked again. Each primary served 18,500 pages a second where we
had counted on 7,500, and 12,300 of them were kept pages, which are unchanged ones.

Both costs grow with delay, and delay grows with them. That is why the cluster does not come back by itself. We do not know what tipped it in the
sixth minute. History first expires then, but the nodes' CPU had been rising by 1 to 4% a minute from the start, and the hosts were not ours alone.

## What we would try next

1. **Pick the time first.** One round that only asks each group for a fresh time can be shared by all of a router's wide reads of the last
   millisecond or two. Each query then needs one round at that time, however slow any group is.
2. **Send each busy value's queries to one router**, which keeps the page standing and shares its refreshes. Only that makes the depot's
   page cost the same at 300 groups as at 60.
3. **Let a keeper pass over entries that are newer than the read**, in place of counting them towards the page.
4. A range move makes wide reads in flight start again, which we suspect of the collapse while growing. They could carry on at their old time.
