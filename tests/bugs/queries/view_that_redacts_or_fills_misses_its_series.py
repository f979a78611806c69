"""A `find` on a view of a time series misses a sensor, if the view redacts, fills another field, or picks the sensor's names in nested form.

The application writes and asks for `{site, bay}`, always in that order. With `$ne`, it is given the sensor that it left out. There is no error.
None of these views groups, adds documents or computes the `metaField`. `{"sensor.site": 1, "sensor.bay": 1}` finds the sensor, where `{sensor: {site: 1, bay: 1}}` does not.
It is a variation of views_reader_misses_the_series_that_its_owner_finds. Release 0.3.0 sorts nothing, and finds the sensor in all three.

Promise broken: docs/reference/compatibility.md, by which the names are sorted in "a value that a command's filter ... asks that field to equal". MongoDB sorts no filter.

Cause: `MetaField::is_kept_by`, in crates/document/src/series.rs, knows neither `$redact` nor `$fill`, and takes any nested projection for a computation.

CONTROL=1 has the application give the names in sorted order."""
import datetime
import os

from _cluster import Cluster, run

SENSOR = {"bay": 4, "site": "oslo"} if os.environ.get("CONTROL") == "1" else {"site": "oslo", "bay": 4}
VIEWS = {
    "redacted": {"$redact": {"$cond": [{"$eq": ["$secret", True]}, "$$PRUNE", "$$KEEP"]}},
    "filled": {"$fill": {"output": {"celsius": {"value": 0}}}},
    "picked": {"$project": {"sensor": {"site": 1, "bay": 1}}},
}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, cluster.client() as client:
        freight, counts = client.freight, {}
        freight.create_collection("readings", timeseries={"timeField": "at", "metaField": "sensor"})
        freight.readings.insert_many({"at": datetime.datetime(2027, 1, 1, hour), "sensor": SENSOR} for hour in range(3))
        for name, stage in VIEWS.items():
            view = freight.create_collection(name, viewOn="readings", pipeline=[stage])
            counts[name] = [len(list(view.find({"sensor": {test: SENSOR}}))) for test in ("$eq", "$ne")]
    return any(it != [3, 0] for it in counts.values()), f"of 3 measurements of one sensor, $eq and $ne gave {counts}"


run(finding)
