"""An update of a time series erases the item that it meant to spare, if one identifier of `arrayFilters` serves both its `metaField` and another field.

The writer always gives names in one order. It clears every probe but one, both in the sensor's description and in the measurement's own list. The one in the description goes too.
This is series_filter_is_left_unsorted_in_two_places.py with a shared identifier, which is unusual.

Promise: a value that `arrayFilters` asks that field to equal is sorted (docs/reference/compatibility.md).

Cause: `sort_array_filters` (crates/document/src/series.rs) sorts a filter only if its identifier is used nowhere else. A second identifier for the sorted paths would serve both. So would a refusal.

With CONTROL=1 each field has an identifier of its own. Release 0.3.0 sorts nothing, and spares both.
"""
import datetime

from _cluster import Cluster, run
from _streams import IS_CONTROL, outcome

KEPT, OTHER = {"site": "oslo", "bay": 1}, {"site": "oslo", "bay": 2}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        readings = cluster.client().fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "sensor"})
        readings.insert_one({"at": datetime.datetime.now(datetime.UTC), "sensor": {"probes": [KEPT, OTHER]}, "read": [KEPT, OTHER]})
        second = "other" if IS_CONTROL else "probe"
        update = {"$unset": {"sensor.probes.$[probe]": 1, f"read.$[{second}]": 1}}
        outcome(lambda: readings.update_many({}, update, array_filters=[{name: {"$ne": KEPT}} for name in {"probe", second}]))
        probes = readings.find_one()["sensor"]["probes"]
        return KEPT not in probes, f"the sensor's probes are now {probes}"


run(finding)
