"""An insert is stored with its fields reordered, for the sake of a time series that has been dropped.

A fleet keeps {lng, lat} in its metaField, sees that a new time series swaps them, and does as docs/reference/compatibility.md
says: it drops the collection, and makes it again with `keepMetaOrder`. A second one is made again as an ordinary
collection. There is no fault. In both, the next batch that another router takes is still stored as {lat, lng}, for
good. So neither a search by place nor an equality finds those acknowledged documents.

Promise: a document is stored as it was written (P10, P84). A series with `keepMetaOrder` "sorts nothing".
Cause: `WriteOp::bound` (router/src/write/op.rs) sorts an insert in place, by the cached route. When that route proves
stale, the write is planned again, but the client's own bytes are gone. It came with efb7737d; 0.3.0 does not have it.
CONTROL=1 has the second router read each name first, so that its route is fresh.
"""
import datetime
import os

import pymongo
from _cluster import Cluster, run

SERIES = {"timeField": "at", "metaField": "place"}
OSLO = {"lng": 10.7, "lat": 59.9}
COUNT = 100


def batch():
    return [{"at": datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC), "place": OSLO} for _ in range(COUNT)]


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        operator, writer = (pymongo.MongoClient("127.0.0.1", cluster.port + it).fleet for it in range(2))
        found = {}
        for name, options in {"kept": {"timeseries": SERIES, "keepMetaOrder": True}, "ordinary": {}}.items():
            operator.command("create", name, timeseries=SERIES)
            writer[name].insert_many(batch())
            operator[name].drop()
            operator.command("create", name, **options)
            if os.environ.get("CONTROL"):
                writer[name].find_one()
            writer[name].insert_many(batch())
            searches = [OSLO, {"$geoWithin": {"$box": [[10, 59], [11, 60]]}}]
            found[name] = [operator[name].count_documents({"place": it}) for it in searches]
        return any(it != [COUNT] * 2 for it in found.values()), f"of {COUNT} inserts, found by value and by place: {found}"


run(finding)
