"""A sorted time series that is imported through a router of 0.3.0 silently stops sorting, and its writer's filter finds none of its history.

The target's upgrade is under way, so one router is still old. `import` exits 0 with no warning, and `migrate --cut-over` does the same. Even after `finalize`, the application's own
filter finds nothing, and its next measurement begins a second series. This is series_restored_before_finalize_stops_sorting_for_good.py through an old router. `restore` is refused there.

Promises: P115 and P119; until an upgrade is finalised, "a tool's copy of a series that Waybill sorts" is refused (docs/reference/compatibility.md).

Cause: `Definition::create` (crates/backup/src/definition.rs) leaves out `keepMetaOrder` if the router does not know it, even when it is false.

With CONTROL=1 every router has been restarted into this build. Release 0.3.0 sorts nothing.
"""
import datetime
import os

from _backups import IS_CONTROL, last_line, waybill
from _cluster import Cluster, run
from _upgrades import old_cluster, stop_and_start

SENSOR = {"site": "oslo", "bay": 1}


def finding():
    with Cluster(groups=1, cache_mib=64) as source, old_cluster(groups=1, port_offset=2, cache_mib=64) as target:
        readings = source.client().fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "sensor"})
        readings.insert_one({"at": datetime.datetime.now(datetime.UTC), "sensor": SENSOR})
        folder = os.path.join(source.temp, "export")
        waybill("export", "--uri", source.uri, "--out", folder).check_returncode()
        if IS_CONTROL:
            stop_and_start(target)
        done = waybill("import", "--uri", target.uri, "--from", folder)
        if done.returncode != 0:
            return False, f"it was refused: {last_line(done)}"
        stop_and_start(target)
        target.cli("finalize")
        found = target.client().fleet.readings.count_documents({"sensor": SENSOR})
        return found != 1, f"the import exited 0, and the writer's filter finds {found} of its 1 measurements"


run(finding)
