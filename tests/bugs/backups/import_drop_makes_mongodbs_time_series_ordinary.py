"""`waybill import --drop` into MongoDB turns a time series that is being written to into an ordinary collection that expires nothing, and exits 0.

A sensor inserts a reading during the import, which the manual allows: "the old one serves". It comes between the drop of the time series and its making again, and so
makes an ordinary collection. The import warns that this "exists already, and keeps its own options", loads it, and succeeds.

Promise broken: P115, that export and import keep every option.

Cause: `copy` in crates/backup/src/exchange/load.rs, called by `Swap::finish` after the drop, uses `Loader::begin`, which takes whatever has the name."""
import datetime
import os

from _backups import IS_CONTROL, waybill
from _cluster import run
from _late_messages import Relay
from _streams import Mongod


class Sensor:
    """Inserts one reading before the message that follows the drop."""

    def __init__(self, readings):
        self.readings, self.is_due = readings, False

    def let_pass(self, data):
        if self.is_due and b"readings" in data:
            self.is_due = False
            self.readings.insert_one({"at": datetime.datetime.now(), "truck": 1})
        self.is_due |= b"\x02drop\0\x09\0\0\0readings\0" in data and not IS_CONTROL


def finding():
    with Mongod() as server:
        fleet, dump = server.client().fleet, os.path.join(server.temp, "dump")
        readings = fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "truck"}, expireAfterSeconds=10**6)
        readings.insert_many({"at": datetime.datetime.now(), "truck": n % 9, "n": n} for n in range(500))
        before, link = readings.options(), Relay(server.port + 2, f"127.0.0.1:{server.port}", Sensor(readings))
        uri = f"mongodb://{link.address}/?directConnection=true"
        waybill("export", "--uri", uri, "--db", "fleet", "--out", dump).check_returncode()
        done = waybill("import", "--uri", uri, "--from", dump, "--drop")
        print(done.stdout)
        after = readings.options()
        return after != before, f"the import exited {done.returncode}; the options were {list(before)} and are {list(after)}"


run(finding)
