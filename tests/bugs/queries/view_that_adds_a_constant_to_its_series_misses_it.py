"""A `find` on a view of a time series misses the very value that the view shows, if the view puts a date, a null or an array's index into the `metaField`.

The view is `{$project: {sensor: {site: 1, checked: DATE}}}`, so it shows `{site, checked}`. A filter with just that value finds nothing, and with `$ne` finds all.
There is no error. Release 0.3.0 finds it in every view. The build before 9c1b4f5c finds it in the two nested ones, and misses it in the other two.

Promise broken: P78, that filters answer as in MongoDB, which compares the value as it is written.

Cause: `only_picks`, in crates/document/src/series.rs, takes every value but an array, a string or an operator for a flag. Only numbers and booleans are.
Any other is a constant, which comes after the picked names, so the field is no longer sorted while the filter is. `is_kept_by` also overlooks `includeArrayIndex`.

CONTROL=1 gives the added field a name that sorts last."""
import datetime
import os

from _cluster import Cluster, run

ADDED = "tested" if os.environ.get("CONTROL") == "1" else "checked"
DAY = datetime.datetime(2027, 1, 1)
VIEWS = {
    "date": {"$project": {"sensor": {"site": 1, ADDED: DAY}}},
    "null": {"$project": {"sensor": {"site": 1, ADDED: None}}},
    "dotted": {"$project": {"sensor.site": 1, f"sensor.{ADDED}": DAY}},
    "unwound": {"$unwind": {"path": "$celsius", "includeArrayIndex": f"sensor.{ADDED}"}},
}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, cluster.client() as client:
        freight, counts = client.freight, {}
        freight.create_collection("readings", timeseries={"timeField": "at", "metaField": "sensor"})
        freight.readings.insert_one({"at": DAY, "sensor": {"site": "oslo"}, "celsius": [4]})
        for name, stage in VIEWS.items():
            view = freight.create_collection(name, viewOn="readings", pipeline=[stage])
            shown = view.find_one()["sensor"]
            counts[name] = [len(list(view.find({"sensor": {test: shown}}))) for test in ("$eq", "$ne")]
    return any(it != [1, 0] for it in counts.values()), f"with the value that each view shows, $eq and $ne gave {counts}"


run(finding)
