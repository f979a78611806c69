"""An `import --drop` into MongoDB that fails half way leaves a time series with neither its old measurements nor the new, if its options differ from the dump's.

A time series is exported, and its granularity is then changed. The import loads the replacement, drops the live time series, and makes it again. MongoDB then refuses
the inserts that would fill it: its fail point stands in for a full disk. The import exits 1, and names the replacement, which it keeps. The time series is empty.

Promise broken: P117, that a collection is replaced whole or not at all (docs/start/import-export.md names this limit).

Cause: MongoDB renames no time series, and its `$out` keeps the old options. So `make_again` in crates/backup/src/exchange/time_series.rs drops and then copies.

With CONTROL=1 the options stay as they were, so one `$out` overwrites it.
"""
import datetime
import os

from _cluster import run
from _files import IS_CONTROL, tool
from _streams import Mongod

COUNT = 100
OUT_OF_DISK_SPACE = 14031


def finding():
    with Mongod(enableTestCommands=1) as mongod:
        fleet, dump = mongod.client().fleet, os.path.join(mongod.temp, "dump")
        fleet.create_collection("readings", timeseries={"timeField": "at"})
        fleet.readings.insert_many({"at": datetime.datetime.now(datetime.UTC), "n": n} for n in range(COUNT))
        assert tool(mongod.uri, "export", "--db", "fleet", "--out", dump).returncode == 0
        if not IS_CONTROL:
            fleet.command("collMod", "readings", timeseries={"granularity": "hours"})
        fault = {"failCommands": ["insert"], "namespace": "fleet.readings", "errorCode": OUT_OF_DISK_SPACE}
        fleet.client.admin.command("configureFailPoint", "failCommand", mode="alwaysOn", data=fault)
        done = tool(mongod.uri, "import", "--from", dump, "--drop")
        print(done.stderr)
        left = fleet.readings.count_documents({})
        return left != COUNT, f"there were {COUNT} readings, and {COUNT} in the dump; the import exited {done.returncode}, and left {left}"


run(finding)
