"""A pause of four seconds in the nodes makes Node's `withTransaction` give up, if it has more workers than connections.

Those that are waiting for a connection get `MongoPoolClearedError`, with no label that would have them run again. Nothing commits twice or in part.

Promise broken: that Node's driver works unchanged (P83). 0.4.0 has it too.

Cause: a router that is cut off fails its monitor's `hello` (crates/wire/src/commands/handshake.rs). That clears the driver's pool, and fails all who are queued for it.

It needs `npm ci` in examples/node."""
import subprocess
import time
from pathlib import Path

from _clients import EXAMPLES
from _cluster import Cluster, paused, require, run

PROGRAM = """
const {MongoClient} = require("mongodb");
(async () => {
  const client = await MongoClient.connect(process.argv[1], {maxPoolSize: 4});
  const count = (worker) => (session) => client.db("freight").collection("stock").updateOne({_id: worker}, {$inc: {crates: 1}}, {session});
  for (let worker = 0; worker < 40; worker++) (async () => {
    for (;;) await client.withSession((session) => session.withTransaction(count(worker))).catch((error) => console.log(`${error.name} [${error.errorLabels}]`));
  })();
  console.log("running");
})();
"""


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        cluster.client().freight.stock.insert_many({"_id": n, "crates": 0} for n in range(40))
        output, nodes = Path(cluster.temp, "output"), [node["pid"] for node in cluster.processes(kind="node")]
        with output.open("w") as file, subprocess.Popen(["node", "-e", PROGRAM, cluster.uri], cwd=EXAMPLES / "node", stdout=file) as application:
            try:
                require(lambda: "running" in output.read_text(), "the application")
                time.sleep(1)
                with paused(nodes):
                    time.sleep(4)
                time.sleep(4)
            finally:
                application.kill()
        errors = [line for line in output.read_text().splitlines() if line != "running"]
    return bool(errors), f"withTransaction gave up {len(errors)} times among 40 workers: {set(errors)}"


run(finding)
