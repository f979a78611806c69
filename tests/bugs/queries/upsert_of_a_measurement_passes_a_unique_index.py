"""A measurement is inserted, and then corrected by an upsert that gives its `metaField` and time just as the insert did. The time series then has two,
though it has a unique index on those fields, and the sensor's total is split. Before b748f878 the upsert matched.

Promises broken: P59, and docs/reference/compatibility.md: "the names within a new measurement's `metaField` are sorted", with no exception for upserts.
By that the filter may miss, but the second measurement is then a duplicate (11000). `$merge` on the `metaField` also stores it unsorted.

Cause: an insert is sorted, but `MetaField::upserted` in crates/document/src/series.rs keeps the order that the filter demands."""
import contextlib
import datetime
import os

from pymongo.errors import DuplicateKeyError

from _cluster import Cluster, run

SENSOR = {"bay": 2, "site": "oslo"} if os.environ.get("CONTROL") == "1" else {"site": "oslo", "bay": 2}
KEY = {"sensor": SENSOR, "at": datetime.datetime(2027, 1, 1)}


def finding():
    with Cluster(groups=1) as cluster:
        readings = cluster.client().fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "sensor"})
        readings.create_index([("at", 1), ("sensor", 1)], unique=True)
        readings.insert_one({**KEY, "degrees": 4})
        with contextlib.suppress(DuplicateKeyError):
            readings.update_one(KEY, {"$set": {"degrees": 5}}, upsert=True)
        stored = list(readings.find({}, {"_id": 0, "at": 0}))
        return len(stored) > 1, f"one sensor at one time has {stored}"


run(finding)
