# A check of sorted time series, leaving routers, the backlog and recent fixes to queries

*2027-01-09 · operations · record*

An independent check of 0f5bf0b5, on 2027-01-09, for half an hour. It compared that build with 9fbb3a5f, 0.3.0 and MongoDB 8. The machine's load average was 60 to 90.

## Finds

All four came with efb7737d and need no fault. Each has a control that passes.

1. `insert_is_reordered_for_a_time_series_that_was_dropped`. A stale route sorts a batch in place, so `{lng, lat}` is stored swapped in the collection that took the name.
2. `series_filter_is_left_unsorted_in_two_places`. `$nor` within `$elemMatch` makes a `deleteMany` take what it should spare. A positional projection fails, in `findAndModify` after the write.
3. `series_restored_before_finalize_stops_sorting_for_good`. So does a migrated one.
4. `create_event_of_a_time_series_cannot_be_replayed`. The event shows `sortsMetaField`.

## What held

- **Time series.** 0.3.0's kept their order through this build's restore, import and migration, and an upgrade in place. Hashed keys, upserts, `$merge`, `$out`, increments in transactions and update events were right.
- **Leaving routers.** Node's driver ran eight kinds of request and a stream through one restart, with two routers, polling, one router and a load balancer. Only `updateMany` failed, in the last two, as the manual says.
  Counts and events were exact. 9fbb3a5f also failed retryable writes and transactions. Pauses of all the nodes, of 0.7 to 4 s, gave a load-balanced PyMongo about as many errors as on 0.3.0.
- **The backlog.** 4,000 clients, against a cluster on two cores, went through a router's death, a step-down, a primary's death and pause, an index build and a move.
  Of 98,291 acknowledged writes and transactions, the counters showed none lost or repeated. No read was stale or saw half a transaction.
- **Queries.** About 230 queries (joins with variables in nested stages, `$top`, `$geoNear`) showed no regression from 0.3.0. 1,601 geospatial searches near cells' edges agreed by index and by scan. Words with byte order marks were found.
  A cursor's time limit failed no write of its transaction.

## Inconclusive, or not reported

- The crowd's rate fell tenfold or more for many seconds in some runs, on 9fbb3a5f too, and one run had no reply for over 10 s. In one that was measured, the cluster had less than one core.
  Side by side on the same cores, 0f5bf0b5 served about 13% fewer requests than 9fbb3a5f, and refused 81 against 2,157. That is one run.
- Under a crowd, a short transaction's median rose from 22 to 239 ms, and from 0.4 to 1.8 s. The decision's page gives that cost.
- In a sorted series, a partial unique index whose filter has unsorted names enforces nothing, and `arrayFilters` with them match nothing. The manual's "anywhere else" covers both.
- 0.3.0's own `import` into a new cluster sorts an old series. A new backup with a sorted series fails in a 0.3.0 cluster with 40415, yet advises running it again.
- `$bottom` by `{"arr.1": 1}`, and `$topN` by a numbered name and then a path through an array, differed from MongoDB, as on 0.3.0. They may be ties.

## Leads

Streams that are short of memory (6f02505e), capped upserts (bb892d16), index promotions (9e9d2597), `min` and `max` (6147f521), long filters and pipelines (e3839eee, 1208afe5) and the launcher's `replica_set` and live `drain_s` (55b7cb82) were only read.
Not tried: zoned series, `--to-time` of a series, clusters of mixed builds, drains with logins or with Go's and Java's drivers, and a backlog of writes that search several groups.
