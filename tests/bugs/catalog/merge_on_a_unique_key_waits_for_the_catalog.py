"""While the catalog elects, a `$merge` with `on` waits on a router that has not used its target yet, although both collections' group is well.

`totals` got a unique index on `warehouse` through router 0, however long ago. The catalog then elects. Through router 1 an upsert by `warehouse`
and a `$merge` by `_id` are served, but a `$merge` with `on: "warehouse"` is not. In the control the catalog does not elect.

Promises broken: P5 (brief.md) and P40 (docs/reference/guarantees.md), that the catalog's election delays no request for other groups' data.
"What waits for another group" does not list this wait.

Cause: `finish_build` in crates/router/src/ddl/indexes.rs marks the index built in the catalog alone, so the groups' copies of the entry say
`building` until its next change. Router 1 takes its route from such a copy. `fields_to_match_on` in crates/router/src/ddl/merge.rs finds no
unique index there, and asks the catalog."""
import contextlib
import os
import time

from _cluster import Cluster, run
from _outages import PATIENCE_S, electing, is_served, require_served, through

IS_CONTROL = os.environ.get("CONTROL") == "1"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        first, freight = through(cluster, 0).freight, through(cluster, 1).freight
        first.scans.insert_many({"_id": number, "warehouse": number % 3} for number in range(30))
        first.totals.insert_one({"_id": 9, "warehouse": 9})
        first.totals.create_index("warehouse", unique=True)
        totals = [{"$group": {"_id": "$warehouse", "warehouse": {"$first": "$warehouse"}, "scans": {"$sum": 1}}}]

        def merge(on):
            freight.scans.aggregate([*totals, {"$merge": {"into": "totals", "on": on}}])

        def upsert():
            freight.totals.update_one({"warehouse": 9}, {"$inc": {"scans": 1}}, upsert=True)

        time.sleep(1)
        with contextlib.nullcontext() if IS_CONTROL else electing(cluster, "catalog"):
            time.sleep(1)
            require_served(upsert, "an upsert by the unique key")
            require_served(lambda: merge("_id"), "a $merge by _id")
            served = is_served(lambda: merge("warehouse"))
        return not served, f"the $merge on the unique key was {'served' if served else 'not served'} within {PATIENCE_S} s"


run(finding)
