"""One broken connection during `waybill import --drop` into MongoDB leaves a time series with neither its old measurements nor the new ones.

The replacement has been loaded whole. The import drops the live time series, and begins to copy the replacement into a new one. A connection breaks there. The import
exits 1 with "only some collections may have been replaced", and drops the whole replacement too. The collection is empty.

Promise broken: P117: a collection is replaced whole or not at all, and "the old one serves" meanwhile (docs/start/import-export.md, which names no exception).

Cause: `Swap::finish` in crates/backup/src/exchange/replacement.rs drops and then copies, in many steps of which any may fail, and `replace` in import.rs then abandons
every stand-in, although this one is by now the only whole copy in the server."""
import datetime
import os
import socket

from _backups import IS_CONTROL, waybill
from _cluster import run
from _late_messages import Relay
from _streams import Mongod


class BreakingRelay(Relay):
    """Breaks the connection that carries the first `create` of the time series, once that has been sent on."""

    has_broken = IS_CONTROL

    def copy(self, source, sink, _):
        try:
            while data := source.recv(1 << 20):
                if not self.has_broken and b"\x02create\0\x09\0\0\0readings\0" in data:
                    self.has_broken = True
                    source.shutdown(socket.SHUT_RDWR)
                    return sink.sendall(data)
                sink.sendall(data)
        except OSError:
            source.close()


def finding():
    with Mongod() as server:
        fleet, dump = server.client().fleet, os.path.join(server.temp, "dump")
        readings = fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "truck"})
        readings.insert_many({"at": datetime.datetime(2027, 1, 1), "truck": n % 9, "n": n} for n in range(500))
        link = BreakingRelay(server.port + 2, f"127.0.0.1:{server.port}", None)
        uri = f"mongodb://{link.address}/?directConnection=true"
        waybill("export", "--uri", uri, "--db", "fleet", "--out", dump).check_returncode()
        done = waybill("import", "--uri", uri, "--from", dump, "--drop")
        print(done.stdout)
        held = {name: fleet[name].count_documents({}) for name in fleet.list_collection_names() if not name.startswith("system.")}
        return held.get("readings") != 500, f"the import exited {done.returncode}; fleet.readings had 500 measurements, as has the file, and now there is {held}"


run(finding)
