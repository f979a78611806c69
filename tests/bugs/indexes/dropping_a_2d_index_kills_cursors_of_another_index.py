"""Dropping or hiding a `2d` index kills the open cursors of a `2dsphere` index on another field, which nobody has touched.

They fail with 175, "the index that the cursor was using has been dropped", be they of `$geoWithin` or `$nearSphere`. A snapshot session that has
already searched by that index gets 246, "newer than its snapshot". Before 87ef8af6 all went on, and MongoDB's cursors do.

Promises broken: P13 and P80. docs/develop/special-indexes.md gives those errors only for an index that was built after the snapshot.

Cause: `redefine` in crates/shard/src/serve/define.rs sets `Build::Ready(now)` on each index that `promotes` (crates/shard/src/data/usable.rs) names.
That is meant for a `$geoNear` with no `key`, but every search goes by that time, even one that names its field."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

PALLETS = 6000
WITHIN = {"at": {"$geoWithin": {"$centerSphere": [[0, 0], 0.5]}}}
NEAR = {"at": {"$nearSphere": {"$geometry": {"type": "Point", "coordinates": [0, 0]}}}}


def count(cursor):
    try:
        return len(list(cursor))
    except OperationFailure as error:
        return f"error {error.code}"


def finding():
    with Cluster(groups=1) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        pallets.insert_many({"_id": n, "shelf": [1, 1], "at": [n / 1000, 0], "note": "x" * 500} for n in range(PALLETS))
        pallets.create_index([("shelf", 1 if os.environ.get("CONTROL") == "1" else "2d")], name="shelf")
        pallets.create_index([("at", "2dsphere")])
        with client.start_session(snapshot=True) as session:
            cursors = {"$geoWithin": pallets.find(WITHIN), "$nearSphere": pallets.find(NEAR)}
            assert all(map(next, cursors.values())) and pallets.find_one(NEAR, session=session)
            pallets.drop_index("shelf")
            cursors["snapshot"] = pallets.find(NEAR, session=session).skip(1)
            rest = {name: count(cursor) for name, cursor in cursors.items()}
        return set(rest.values()) != {PALLETS - 1}, f"after another index was dropped, the remaining {PALLETS - 1} came as {rest}"


run(finding)
