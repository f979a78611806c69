# Costly TTL indexes in many databases kept a group busy

*2027-01-05 · limits · fixed*

**How it showed.** With one TTL index whose partial filter is costly in each of 40 databases, another database's writes waited for 20.7 s, with their owner gone.
An independent check of [the fix for routers](bug-costly_ttl_indexes_freeze_every_router.md) found it. A collection with 12 such indexes had not expired a document after 12 s.

**Cause.** Each pass sent the filter as part of its query, and the primary parsed it afresh. Passes took turns only within one database and one router.

**Fix.** A pass names its index, and asks only for the dates, so one that finds nothing compiles nothing. Each delete still carries the whole filter, so what is
deleted does not rest on the index. A primary counts the work of all of expiry's requests, and holds it to a fifth of its time (`shard/src/expiry.rs`). Collections
whose filters or documents are costly share another fifth, so that ordinary ones do not wait for them.

**Tests.** `an_expiry_pass_scans_its_index_and_compiles_nothing_until_a_document_is_due` and
`costly_expiry_rests_between_requests_and_holds_up_nothing_else`, in `crates/shard/tests/shard/definitions.rs`. Each failed without its half of the fix.

**Cost.** One database's costly collections delay each other's expiry. One whose documents alone are costly delays ordinary expiry once in a term, for five times its first costly request.
A pass no longer leaves out the groups that a partial filter on the shard key rules out. **Format:** a query's `hint` may be `{expiring, costly}`.

**Other sizes**, tried before any independent check. With 12 costly indexes on one collection, a due document went in under a second, and one outside the filter stayed.
With 3,000 documents falling due at once under 30 costly indexes, after an election, other writes waited 0.3 s at most and ordinary expiry went on. The 3,000 went at about eight a second.

8,000 collections with 40 *cheap* TTL indexes each kept a primary's thread full, before this fix too, and another database's batch of inserts did not end in 20 s. So a database now has 64 passes at once on a
router, and its other collections take turns; and requests that wait for their lane look again 0.1 ms apart. Others' writes then waited 0.1 s. `a_database_has_only_so_many_passes_at_once_and_none_is_left_out`
(router) failed without the first.

## Independent check

It read the hint for a wrong delete, with a hidden, partial, unready or dropped index, and found none: each delete tests the whole filter, and no client can send the hint. It found two faults.

**One database could fill a lane**, even the ordinary one, with requests just short of costly. Another's then queued behind them all. Now each database has a debt of its own in each lane, which grows faster
the more of them are in debt. `a_database_that_wants_little_of_a_lane_does_not_queue_behind_those_that_want_all` (shard) failed without that. Three databases with costly backlogs each
lost 45 documents a second, and a fourth's went in 2 s. The cost is that several such databases together get about half of their lane.

**An ordinary database's expiry had become far slower** beyond its 64th collection, since the same ones were always left to take turns. With 1,500 documents due in each of 200 collections, 37,500 were left after 90 s;
before the fix, all had gone 3 s after the last insert. Now the 64 change with each round, and all go in 16 s. `each_of_a_databases_many_collections_gets_a_pass_of_its_own_in_turn` (router) failed without that.
A pass lasts up to 30 s, so those of several rounds can overlap while they have documents to delete.

A second check read both mends, and staged nothing. Every collection is in one of a round's two lists, so none is left out, and a lane only delays. One doubt is left: a delete gives up after a second, and
a database's debt is multiplied by its rivals. So beside many databases that keep its lane full, a collection whose scan is itself heavy may delete nothing in a pass that finds 64 documents or fewer.
