"""A time series keeps each sensor's place in its `metaField`, as `{lng, lat}`. After an upgrade the same writer's measurements are not found there,
and the changelog's step, an `$out` to the same collection, moves all the stored ones too. No command fails.

Sorting the names gives `{lat, lng}`, and a pair is read by its order, so Oslo lands in the Arabian Sea. MongoDB does that to new measurements too,
but the last release did not, and the changelog does not warn of it. It begins before `finalize`.

Promises broken: P122 and P80.

Cause: `with_names_sorted` in crates/document/src/series.rs applies to collections that were made before it. With CONTROL=1 the names are `x` and `y`."""
import datetime
import os

from _cluster import run
from _upgrades import old_cluster, stop_and_start

OSLO = [10.75, 59.91]
PLACE = dict(zip(("x", "y") if os.environ.get("CONTROL") == "1" else ("lng", "lat"), OSLO, strict=True))
MEASUREMENT = {"at": datetime.datetime(2027, 1, 1), "sensor": {"place": PLACE}}
IN_OSLO = {"sensor.place": {"$geoWithin": {"$centerSphere": [OSLO, 0.01]}}}


def finding():
    with old_cluster(groups=1) as cluster:
        readings = cluster.client().fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "sensor"})
        readings.create_index([("sensor.place", "2dsphere")])
        readings.insert_one({**MEASUREMENT})
        assert readings.count_documents(IN_OSLO) == 1
        stop_and_start(cluster)
        readings.insert_one({**MEASUREMENT})
        upgraded = readings.count_documents(IN_OSLO)
        readings.aggregate([{"$out": "readings"}])
        rewritten = readings.count_documents(IN_OSLO)
        return (upgraded, rewritten) != (2, 2), f"of 2 measurements in Oslo, {upgraded} are found after the upgrade, and {rewritten} after the rewrite"


run(finding)
