"""With `compressors=zlib`, some of Node's calls neither return nor fail, for ever, when one of two routers is killed.

The application has the stock driver with no other setting, and forty workers that each update a document of their own. The router is soon back, and the other workers go on.

Promise broken: P143 and P145, that the stock Node driver and compression work.

Cause: it is the driver's alone, and no reply of a router's has a part in it. Driver 7.8 waits for the compression between taking a connection and writing to it (`writeCommand` in cmap/connection.js). If the
socket has closed meanwhile, the write returns false, and the driver waits for a `drain` that never comes. The manual could warn of it.

It is a race, so one OK proves little. CONTROL=1 leaves out the compression, and kills the routers all the same. It needs `npm ci` in examples/node."""
import os
import signal
import subprocess
import time
from pathlib import Path

from _clients import EXAMPLES, IS_CONTROL
from _cluster import Cluster, require, run

WORKERS = 40
ROUNDS = 10
PROGRAM = """
const {MongoClient} = require("mongodb");
const client = new MongoClient(process.argv[1]), stock = client.db("freight").collection("stock"), began = [];
for (let worker = 0; worker < Number(process.argv[2]); worker++) (async () => {
  for (;;) {
    await new Promise((wake) => setTimeout(wake, 20 * Math.random()));
    began[worker] = Date.now();
    await stock.updateOne({_id: worker}, {$inc: {crates: 1}}, {upsert: true}).catch(() => {});
  }
})();
setInterval(() => console.log(began.filter((time) => Date.now() - time > 15000).length), 500);
"""


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        stock, output = cluster.client().freight.create_collection("stock"), Path(cluster.temp, "output")
        uri = cluster.uri + ("" if IS_CONTROL else "?compressors=zlib")
        with output.open("w") as file, subprocess.Popen(["node", "-e", PROGRAM, uri, str(WORKERS)], cwd=EXAMPLES / "node", stdout=file) as application:
            try:
                require(lambda: stock.count_documents({"crates": {"$gt": 5}}) == WORKERS, "the application")
                for done in range(ROUNDS):
                    router = cluster.routers()[done % 2]
                    os.kill(router["pid"], signal.SIGKILL)
                    time.sleep(0.3)
                    cluster.cli("start", router["name"])
                    time.sleep(2)
                time.sleep(16)
            finally:
                application.kill()
        stuck = int(output.read_text().split()[-1])
    return stuck > 0, f"after {ROUNDS} kills, {stuck} of {WORKERS} workers have been in one call for over 15 s"


run(finding)
