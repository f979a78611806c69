# Queries that go to every group

*2027-01-04 · sharding · current*

**Problem.** [Global indexes](global-indexes.md) suit neither a field that changes all the time nor a value that is in every
group. In the wide job that leaves a depot's newest 20 scans: four queries for each 100 writes, each to all 60 groups. Every
group sent 20 whole documents, 3.6 MB in all, for a page of under 2 KB.

**How it was measured.** The Go job with `--wide --even-items`, on 60 groups over six virtual machines of six cores, with seven
routers on seven of four cores. Global indexes were off. For "depot pages only", a copy of the job made its other reads by
secondary index by key. Each run took 20 s, every answer was checked, and each figure is one run. The test network was the limit, so
this is a seventh of the peak, where a write costs twice what it does at the peak. Believe the differences more than the ratios.

| Servers' CPU for a write, µs, at 10,500 writes a second | All reads by key | Depot pages only | All of the job's reads |
|---|--:|--:|--:|
| Before | 1,294 | gave no report in time | not tried |
| Project and trim | | 1,537 | |
| And keep pages | 1,301 | 1,462 | 1,746 |
| And check them by marks | 1,329; 1,312 | 1,467; 1,496 | 1,799 |

So depot pages add 140 to 185 µs to a write, or 1.10 to 1.14 times. At 6,000 writes a second they add 390 µs, or 1.24 times, where they added 590: an idle
group wakes, and asks its backups whether it still leads, for one page alone. Five groups with the same 175 writes a second each
took 1,711 µs, which is more than 60 did. That flatters us, since the five had idle cores and batched less.

## Project and trim

A sort used to fetch whole documents, since the projection might drop the sorted field. Now groups run the projection if it keeps
those fields and cannot fail. Otherwise they keep what it reads, and the router finishes. A projection that divides by zero on a row
that the limit drops must still not fail the query, which ruled out simply sending a sort key beside each row.

Each group is asked for its share of the limit and 3.5 standard deviations more: 4 rows of 20 at 60 groups, and 3 at 300. Its last row
bounds the rest. If the merge uses a page up, that group alone is asked again in full. By arithmetic that is 2% of queries, if matches are
spread by hash. If all the winners are in one group, it is every query, which then pays a round trip for the rows saved.

- **A smaller first page fails.** A fresh page with more to come holds only at its own time, so nearly every group is asked twice. A
  trimmed page is instead a whole query with a smaller limit, and says honestly since when it has been the same.
- **The second request must be fresh too.** A row that was trimmed off may have an acknowledged write that is later than the time the
  others settled on.
- **Only the group knows whether its scan is ordered.** One that is not examines every match anyway, so it ignores the trimming.

## Kept pages

Each primary is asked for a depot's page about four times for each change to its four rows. So it keeps small pages that it has been asked
for twice, with their plans. It lists the latest 4,096 versions and new index entries, and checks a page against those that came since its
last use. About three in four of these requests were served so, which took a third off what they add.

The first list held whole keys, and following those pointers was a tenth or more of what the pages added, by the profile. It now holds
32-byte marks. The gain is within the runs' noise; we kept it because it also bounds the list's memory.

## Batching lost again

We expected packets to be most of what was left, and tried two ways to share them.

| CPU for a write, µs; a page's p50, ms | 10,500 writes a second | 6,000, two runs |
|---|---|---|
| Send at once | 1,462; 30 | 2,007 and 2,038; 10 and 11 |
| Wait for a 5 ms beat of the cluster's clock, much as in `56cf4db` | 1,447; 21 | 1,957 and 2,053; 14 and 14 |
| Ride for up to 4 ms with a packet that is going anyway (`9251cf4`, removed by `14bea2b`) | 1,461; 25 | 1,914 and 2,020; 14 and 16 |

The beat saved 1% and riding up to 3%, and both cost 4 ms where the network had room. Where it had none, queues were batching already, and
latencies say little: sending at once gave 17 and 21 ms in later runs. Neither was tried at the full peak.

**Sharing one scan among identical queries** was not built. One of 24 routers sees a hub's page 15 times a second, so a 5 ms window would
save 3% of scans. It pays only if a value's queries are first sent to one router, which needs links between routers.

## Other queries

An `$in` on the shard key sent its whole list to every owner, and each sought every value. Now each gets its own part, which also serves
a `$lookup`'s batches. `distinct` drops repeats in the groups. And a read of many groups takes one of a transaction's 64 places for
reads that it can check, where it took one for each group.

The same 60 groups, with 100,000 documents of 1 KB, 50 depots, four clients and **no writes**, which is the best case for kept pages. One run
of 7 s each, less the idle CPU.

| | CPU for a query, ms: before | after | Queries a second: before | after |
|---|--:|--:|--:|--:|
| A page of 20 | 16.4 | 8.7 | 235 | 497 |
| Counting 2,000 matches | 18.6 | 8.4 | 509 | 534 |
| `distinct` over them | 17.4 | 8.7 | 415 | 515 |
| `$group` over them | 21.5 | 8.8 | 432 | 515 |
| `$in` of 500 `_id`s | 164 | 13.5 | 40 | 444 |
| `$lookup` by `_id` for 100 documents | 68 | 29 | 63 | 137 |

The 8 ms that stays, whatever the query, is that of waking 60 idle groups and confirming their leads. Counts and `$group` gain only from
being kept, so one over more than 64 documents in a group costs what it did.

## What is left

- **Requests still grow with the groups.** A depot's page takes 60 and, here, 12 to 16 more, from groups that read too early; that share
  has [since been cut](fresh-reads.md#reading-as-early-as-is-allowed). Only home routers with standing pages would make it level.
- A pipeline that joins first asks every group of the joined collection for a time, even if it then reads in few.
- A sorted cursor without a limit is not trimmed, since groups that ran dry would be asked one after another.

## Checks

The simulator's clients share a few favourite pages, with ties and skips, and its margin is zero so that trimming often goes too far.
Between a page's first and last rows, every match must be there. Five rules have switches, and switching off any one is caught:
`RefillTrimmedPages`, `SplitOnlyCurrentLists`, `KeptPagesHeedStaged`, `KeptPagesHeedVersions` and `KeptPagesHeedEntries`.
With all on, 14,300 seeds passed, range moves and replaced members among them; they served 34,535 kept pages.
