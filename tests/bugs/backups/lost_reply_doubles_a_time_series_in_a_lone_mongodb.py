"""If one reply is lost, an import into a MongoDB that stands alone stores a time series' measurements twice, and exits 0.

A proxy closes the connection once, after the server has had an `insert`. The import sends it again, and says that it has imported 100 documents. There are 200.

Promise: P116, "It inserts each document once". The tools "also work against MongoDB itself" (docs/start/import-export.md).

Cause: `Client::write` in crates/backup/src/client.rs repeats an unanswered write even if `has_retryable_writes` is false. In MongoDB a time series has no unique `_id`
to refuse the repeat, and `Load::finish` in exchange/load.rs fails only if the count is too low.

With CONTROL=1 the reply arrives.
"""
import datetime
import os
import socket

from _cluster import Cluster, run
from _files import IS_CONTROL, tool
from _late_messages import Gate, Relay
from _mongodb import mongodb

COUNT = 100


class LosingRelay(Relay):
    has_lost = IS_CONTROL

    def copy(self, source, sink, gate):
        try:
            while data := source.recv(1 << 20):
                if not gate and not self.has_lost and b"\x10n\0" + COUNT.to_bytes(4, "little") in data:
                    self.has_lost = True
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            source.close()


def finding():
    with Cluster(groups=1) as cluster, mongodb(cluster) as (_, client):
        readings = cluster.client().fleet.create_collection("readings", timeseries={"timeField": "at"})
        readings.insert_many({"at": datetime.datetime.now(datetime.UTC), "litres": 1} for _ in range(COUNT))
        dump = os.path.join(cluster.temp, "dump")
        assert tool(cluster.uri, "export", "--db", "fleet", "--out", dump).returncode == 0
        link = LosingRelay(cluster.port + 11, f"127.0.0.1:{cluster.port + 10}", Gate())
        done = tool(f"mongodb://{link.address}/", "import", "--from", dump)
        assert link.has_lost, done.stderr
        count = client.fleet.readings.count_documents({})
        return done.returncode == 0 and count != COUNT, f"the dump has {COUNT} readings; the import exited {done.returncode}, and MongoDB has {count}"


run(finding)
