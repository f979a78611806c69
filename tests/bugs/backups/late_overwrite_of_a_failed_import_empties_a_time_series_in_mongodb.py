"""An `import --drop` into MongoDB whose connection breaks at its last step can leave a time series with neither its old measurements nor the new.

The import has loaded its replacement, and sends the `$out` that overwrites the time series. A proxy on the way resets the import's side of the connection, and delivers
the command a little late. The import says that the change "may still take effect", drops the replacement, and exits 1. The `$out` then reads a collection that
does not exist, and overwrites the time series with nothing.

Promises broken: P117; "`import --drop` into MongoDB keeps a whole copy of a time series whatever fails" (CHANGELOG.md).

Cause: `time_series::replace` in crates/backup/src/exchange/time_series.rs marks only the failures of `make_again` as `HalfReplaced`. After one of `overwrite`,
`replace` in import.rs abandons the stand-in. That is harmless beside a late rename, which fails without its source, but not beside a late `$out`.

With CONTROL=1 the command arrives before the reset.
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
                    if IS_CONTROL:
                        sink.sendall(data)
                        data = b""
                        time.sleep(3)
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
        assert IS_CONTROL or link.has_reset.is_set(), done.stderr
        link.may_deliver.set()

        def counts():
            return {name: fleet[name].count_documents({}) for name in fleet.list_collection_names() if not name.startswith("system.")}

        poll(lambda: fleet.readings.find_one() is None, 4)
        return COUNT not in counts().values(), f"there were {COUNT} readings, and {COUNT} in the dump; the import exited {done.returncode}, and left {counts()}"


run(finding)
