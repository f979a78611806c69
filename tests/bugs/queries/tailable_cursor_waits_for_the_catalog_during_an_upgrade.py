"""Half way through a rolling upgrade, a tailable cursor that was opened empty gives no document while the catalog has no primary.

The routers have the new build, and the nodes the last release. The collection's own group is well. After 30 s the cursor fails with error 6.
With CONTROL=1 the collections are not empty when their cursors are opened.

Promises broken: P40 (not even the catalog's election delays a request for other groups' data), P93 and P122.

Cause: `Tail::next`, in crates/router/src/read/tail.rs, asks `is_open(FIRST_POSITIONS)` if the first document's position is even, as
half of an old node's are. Until `finalize`, that reads the catalog every time.
No build runs beside 0.3.0 any more, so the old release here is the last, which WAYBILL_LAST names."""
import os

import pymongo
from pymongo.errors import PyMongoError

from _cluster import paused, run
from _upgrades import last_cluster


def finding():
    with last_cluster(groups=1, cache_mib=64) as cluster:
        cluster.cli("restart", *[router["name"] for router in cluster.routers()])
        freight = pymongo.MongoClient("127.0.0.1", cluster.port, socketTimeoutMS=5000).freight
        cursors = []
        for number in range(24):
            log = freight.create_collection(f"log{number}", capped=True, size=1 << 20)
            if os.environ.get("CONTROL") == "1":
                log.insert_one({"_id": 0})
            cursors.append(log.find(cursor_type=pymongo.CursorType.TAILABLE))
            for _ in range(2):
                list(cursors[-1])
            log.insert_one({"_id": 1})
        with paused([node["pid"] for node in cluster.nodes("catalog")]):
            assert log.find_one({"_id": 1})
            try:
                assert all(list(cursor) == [{"_id": 1}] for cursor in cursors)
            except PyMongoError as error:
                return True, f"a find was answered without the catalog, but a cursor gave {type(error).__name__}"
        return False, "every cursor gave its document without the catalog"


run(finding)
