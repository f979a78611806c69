# `$merge` on an idle router matches by a dropped index

*2027-01-10 · sharding · fixed*

**Found by** the independent check of shard keys, 2027-01-10.

**How it showed.** A caseless unique index was made again exact. Through a router that had not used the collection since, a `$merge` of "ab" replaced "AB".

**Cause.** `current_route` probed a group, and returned the route that it had begun with. But a request that is turned away is sent again under any later route that places documents alike, so the answer could be for another.

**Fix.** The probe follows no later route, and so the loop begins again with that one. This also mends `is_stale`, `explain` and tailing, which ask the same function. It costs nothing.

**Test.** `test_an_idle_router_does_not_match_by_an_index_that_has_gone`, and the script.
