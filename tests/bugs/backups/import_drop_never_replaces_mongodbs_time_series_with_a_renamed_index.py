"""`import --drop` can never replace a time series in MongoDB whose index on its meta and time fields has a name of its own, or is hidden.

It fails at its last step with "Copying indexes for $out failed", having replaced the collections that come earlier and not those that come later.
It says to run it again, which fails in the same place. The dump is its own export of that same database.

Promises: P117, that all are replaced or none; "one that is unsharded and has the dump's options is overwritten in one step" (docs/start/import-export.md).

Cause: MongoDB's `$out` makes its temporary time series with the usual index, and then cannot copy the old one's (85). `overwrite` in
crates/backup/src/exchange/time_series.rs drops unlisted indexes only afterwards, and does not fall back to `make_again` for that code.

With CONTROL=1 the index has its usual name.
"""
import datetime
import os

from _cluster import run
from _files import IS_CONTROL, tool
from _streams import Mongod

NAMES = ("depots", "readings", "trucks")


def finding():
    with Mongod() as mongod:
        fleet, dump = mongod.client().fleet, os.path.join(mongod.temp, "dump")
        fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "truck"})
        fleet.readings.drop_indexes()
        fleet.readings.create_index([("truck", 1), ("at", 1)], name="truck_1_at_1" if IS_CONTROL else "by_truck")

        def add_to_each():
            for name in NAMES:
                fleet[name].insert_one({"truck": 1, "at": datetime.datetime.now(datetime.UTC)})

        add_to_each()
        assert tool(mongod.uri, "export", "--db", "fleet", "--out", dump).returncode == 0
        add_to_each()
        codes = [tool(mongod.uri, "import", "--from", dump, "--drop").returncode for _ in range(2)]
        replaced = tuple(name for name in NAMES if fleet[name].count_documents({}) == 1)
        return replaced != NAMES, f"two imports exited {codes}, and of {NAMES} they replaced {replaced}"


run(finding)
