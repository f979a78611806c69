# An `updateMany` that closes a gap meets a false duplicate

*2027-01-10 · indexes · fixed*

**Found by** the independent check of unique indexes, 2027-01-10.

**How it showed.** Moving each later stop up by one failed half way with 11000, where an unsharded collection succeeds.

**Cause.** The scan did not merge the groups in the index's order, and every group was sent its documents in one round.

**Fix.** If the update may change a spanning key, the router asks one group which index it scans, and merges by that. It works out each document's keys before and after, and begins a new round at one that shares a key with an earlier one. Such an update costs two more reads and fetches whole documents. A chain takes a round trip for each link, and any other update still goes in bulk.

**What failed.** The first version chose the order by a cached route, which could lack the index. The write now begins again if its scan has found other indexes. Trying duplicates again was not built: it cannot work in a transaction, and would succeed where one group fails.

**Test.** `test_an_update_many_passes_keys_on_as_one_group_would`, `test_an_idle_router_orders_its_writes_by_an_index_that_it_has_not_heard_of`, and the script.
