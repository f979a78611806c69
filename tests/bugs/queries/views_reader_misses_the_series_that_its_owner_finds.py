"""One `find`, on one view of a time series, gives a sensor's measurements to the view's owner, and none to a user who may read only the view.

The view is `{$match: {unit: /^temp/}}`. The application writes and asks for `{site, bay}`, always in that order. With `$ne`, the reader is given the sensor that it left out.
On a view that groups, limits or has a window, the owner finds nothing either. There is no error, and in 0.3.0 all of them find the sensor.

Promise broken: docs/reference/compatibility.md, by which the names are sorted in "a value that a command's filter ... asks that field to equal". MongoDB sorts no filter, and so gives
both users the same answer.

Cause: `Binding::bind` in crates/catalog/src/binding.rs sorts only the filter that reaches the collection's scan. A view's `find` becomes a `$match` after the view's stages, and is
sorted only if the optimiser moves it to the front. For a reader, `stages_of_view` in crates/router/src/read/views.rs puts a `$limit` in its way.

CONTROL=1 has the application give the names in sorted order."""
import datetime
import os

from _cluster import run
from _logins import GuardedCluster

SENSOR = {"bay": 4, "site": "oslo"} if os.environ.get("CONTROL") == "1" else {"site": "oslo", "bay": 4}


def finding():
    with GuardedCluster(cache_mib=64) as cluster:
        freight = cluster.root.freight
        freight.create_collection("readings", timeseries={"timeField": "at", "metaField": "sensor"})
        freight.readings.insert_many({"at": datetime.datetime(2027, 1, 1, hour), "sensor": SENSOR, "unit": "temperature"} for hour in range(3))
        freight.command("create", "temperatures", viewOn="readings", pipeline=[{"$match": {"unit": {"$regex": "^temp"}}}])
        freight.command("createRole", "viewer", roles=[], privileges=[{"resource": {"db": "freight", "collection": "temperatures"}, "actions": ["find"]}])
        views = [freight.temperatures, cluster.user("ada", "viewer@freight").freight.temperatures]
        owner, reader = ([len(list(view.find({"sensor": {test: SENSOR}}))) for test in ("$eq", "$ne")] for view in views)
    return not owner == reader == [3, 0], f"of 3 measurements, $eq and $ne gave the owner {owner}, and the reader {reader}"


run(finding)
