"""The late `$out` of a failed `import --drop` empties a time series in MongoDB, after the import has been run again and has exited 0.

A proxy resets the import's connection, and delivers its `$out` late. The import keeps its replacement, and says "run this again". The second run drops that
replacement as a leftover, and succeeds. The old `$out` then reads a collection that does not exist, and overwrites the time series with nothing.

Promises broken: P117; "`import --drop` into MongoDB keeps a whole copy of a time series whatever fails" (CHANGELOG.md).

Cause: the `$out` of `overwrite` in crates/backup/src/exchange/time_series.rs does not fail without its source, and `Replacement::prepare` drops that.

With CONTROL=1 the command arrives before the second run.
"""
import datetime
import os
import socket
import threading
import time

from _cluster import poll, run
from _files import IS_CONTROL, tool
from _late_messages import Gate, Relay
from _streams import Mongod

COUNT = 100


class ResettingRelay(Relay):
    has_reset, may_deliver = threading.Event(), threading.Event()

    def copy(self, source, sink, gate):
        try:
            while data := source.recv(1 << 20):
                if gate and b"$out\0" in data:
                    source.shutdown(socket.SHUT_RDWR)
                    self.has_reset.set()
                    self.may_deliver.wait(60)
                    sink.sendall(data)
                    time.sleep(10)
                    return
                sink.sendall(data)
        except OSError:
            source.close()


def finding():
    with Mongod() as mongod:
        fleet, dump = mongod.client().fleet, os.path.join(mongod.temp, "dump")
        fleet.create_collection("readings", timeseries={"timeField": "at"})
        fleet.readings.insert_many({"at": datetime.datetime.now(datetime.UTC), "n": n} for n in range(COUNT))
        assert tool(mongod.uri, "export", "--db", "fleet", "--out", dump).returncode == 0
        link = ResettingRelay(mongod.port + 2, f"127.0.0.1:{mongod.port}", Gate())
        done = tool(f"mongodb://{link.address}/?directConnection=true", "import", "--from", dump, "--drop")
        assert link.has_reset.is_set() and "run this again" in done.stderr, done.stderr
        if IS_CONTROL:
            link.may_deliver.set()
            time.sleep(3)
        done = tool(mongod.uri, "import", "--from", dump, "--drop")
        link.may_deliver.set()

        def counts():
            return {name: fleet[name].count_documents({}) for name in fleet.list_collection_names() if not name.startswith("system.")}

        poll(lambda: fleet.readings.find_one() is None, 4)
        return COUNT not in counts().values(), f"there were {COUNT} readings, and {COUNT} in the dump; the second import exited {done.returncode}, and left {counts()}"


run(finding)
