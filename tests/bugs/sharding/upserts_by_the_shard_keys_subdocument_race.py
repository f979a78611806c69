"""Racing upserts each insert a document, if their filter gives the shard key within a subdocument. No fault or collation is needed.

Daily totals are sharded by `sensor.id`. Four clients send the very same
`updateOne({sensor: {id: 7}}, {$inc: {readings: 1}}, {upsert: true})` at once, for 30 sensors. The filter fixes the whole shard key, so there should be
30 totals of 4 readings each. There are over 60, with each sensor's readings split among its copies, all of them in one group.
With the filter written `{"sensor.id": 7}` there are 30.

Promise broken: P20 (docs/reference/guarantees.md), that racing upserts which give the whole shard key make one document.

Cause: `Filter::equality` (crates/document/src/filter/mod.rs) finds only an equality on exactly the path that is asked for, and does not look into
one on its parent. So `Route::pinned_owner` (crates/catalog/src/route.rs) finds no owner, and the upsert is searched for. `may_race_in_one_group`
(crates/router/src/write/search.rs) asks `pinned_owner` too, so the rivals do not take turns."""
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run
from _reshape import IS_CONTROL, two_ranges

SENSORS, CLIENTS = 30, 4


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        totals = two_ranges(cluster.client(), "totals", "sensor.id", SENSORS // 2)

        def count(sensor):
            query = {"sensor.id": sensor} if IS_CONTROL else {"sensor": {"id": sensor}}
            totals.update_one(query, {"$inc": {"readings": 1}}, upsert=True)

        with ThreadPoolExecutor(CLIENTS) as pool:
            for sensor in range(SENSORS):
                list(pool.map(count, [sensor] * CLIENTS))
        made = totals.count_documents({})
        return made != SENSORS, f"racing upserts for {SENSORS} sensors, each by the whole shard key, made {made} documents"


run(finding)
