"""A time series that is restored into a cluster whose upgrade is not finalised silently stops sorting, and its sensors split.

A new cluster's series has sorted its measurements' names. Its backup is restored into another cluster, which runs this
build but came from 0.3.0 and has yet to be finalised. The restore exits 0 with no warning. Even after `finalize`, the
application's own filter finds none of its history, and its next measurement begins a second series. `migrate` does the same.

Promise: a restore reproduces its backup (P106), and a migration carries options (P119).
Cause: the router's `create` (router/src/ddl/collections.rs) drops `MetaField::MARK` while `SORTED_SERIES` is shut, even
for a copy whose measurements have been sorted already. Refusing such a copy would be right too. It came with efb7737d;
0.3.0 sorts nothing. CONTROL=1 finalises first.
"""
import datetime
import os
import subprocess

from _cluster import BINARY, Cluster, run
from _upgrades import old_cluster, stop_and_start

SENSOR = {"site": "oslo", "bay": 1}


def measure(readings):
    readings.insert_one({"at": datetime.datetime.now(datetime.UTC), "sensor": SENSOR})


def finding():
    with Cluster(groups=1, cache_mib=64) as source, old_cluster(groups=1, port_offset=2, cache_mib=64) as target:
        measure(source.client().fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "sensor"}))
        backup = os.path.join(source.temp, "backup")
        subprocess.run([BINARY, "backup", "--uri", source.uri, "--out", backup], check=True, capture_output=True)
        stop_and_start(target)
        if os.environ.get("CONTROL"):
            target.cli("finalize")
        argv = [BINARY, "restore", "--uri", target.uri, "--from", backup]
        restore = subprocess.run(argv, check=False, capture_output=True, text=True)
        if restore.returncode and "finali" in restore.stderr:
            return False, "the restore waits for finalize"
        restore.check_returncode()
        target.cli("finalize")
        readings = target.client().fleet.readings
        found = readings.count_documents({"sensor": SENSOR})
        measure(readings)
        series = len(readings.distinct("sensor"))
        return (found, series) != (1, 1), f"the filter finds {found} of 1 restored measurements, and one sensor has {series} series"


run(finding)
