"""An upsert that asks for the newest match in a capped collection overwrites the oldest instead, if its search is long.

A log of 5,000 entries has two for one job, neither among the last thousand. `findOneAndReplace` with `sort: {$natural: -1}` and `upsert` replaces the older one, and is
acknowledged. A `hint` is ignored in the same way. MongoDB and release 0.3.0 take the newer. The control leaves out `upsert`.

Promises broken: P84 and P92 (sorts and insertion order as in MongoDB).

Cause: `sweep_for` in crates/shard/src/serve/capped.rs always walks from the oldest position, and heeds only the search's filter and `sort`. A natural order, or
a hint, is in neither."""
from _cluster import Cluster, run
from _plans import IS_CONTROL, ids, verdict

NEWEST_FIRST = [("$natural", -1)]


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        log = cluster.client().freight.create_collection("log", capped=True, size=10**7)
        log.insert_many({"_id": number, "job": number % 2500} for number in range(5000))

        def replaced(job, **order):
            log.find_one_and_replace({"job": job}, {"done": job}, upsert=not IS_CONTROL, **order)
            return ids(log.find({"done": job}))

        return verdict([
            ("replacing by sort {$natural: -1}", lambda: replaced(100, sort=NEWEST_FIRST), [2600]),
            ("replacing by hint {$natural: -1}", lambda: replaced(200, hint=NEWEST_FIRST), [2700]),
        ])


run(finding)
