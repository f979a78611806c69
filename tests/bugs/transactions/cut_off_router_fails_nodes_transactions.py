"""A pause of four seconds in the nodes makes Node's `withTransaction` give up, where it should run the work again.

Twenty workers run transactions in a loop. All the nodes are paused, as by a short cut between them and the routers, and then go on. Many workers get a `MongoNetworkError`
with no label, so they know neither that the transaction is safe to run again, nor that its outcome is unknown.

Promise broken: docs/reference/guarantees.md, "It closes the statement's connection in place of giving an error, and a driver runs the work again under a new number". And P83, that
Node's driver works unchanged. 0.3.0 has it too.

Cause: a router that hears from too few claim replicas answers with `Advice::HangUp` (crates/wire/src/dispatch.rs). The first closed connection, or a failed `hello`, makes Node's
driver clear its pool, and it labels no error of a connection from before a clearing.
crates/wire/src/leaving.rs allows for this when a router stops, but not here.

CONTROL=1 pauses the nodes for half a second. It needs `npm ci` in examples/node."""
import subprocess
import time
from pathlib import Path

from _clients import EXAMPLES, IS_CONTROL
from _cluster import Cluster, paused, require, run

PROGRAM = """
const {MongoClient} = require("mongodb");
(async () => {
  const client = await MongoClient.connect(process.argv[1]);
  const stock = client.db("freight").collection("stock");
  const move = (worker) => async (session) => {
    await stock.updateOne({_id: 2 * worker}, {$inc: {crates: -1}}, {session});
    await stock.updateOne({_id: 2 * worker + 1}, {$inc: {crates: 1}}, {session});
  };
  for (let worker = 0; worker < 20; worker++) (async () => {
    for (;;) await client.withSession((session) => session.withTransaction(move(worker))).catch((error) => console.log(`${error} [${error.errorLabels}]`));
  })();
  console.log("running");
})();
"""


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        cluster.client().freight.stock.insert_many({"_id": n, "crates": 0} for n in range(40))
        output, nodes = Path(cluster.temp, "output"), [node["pid"] for node in cluster.processes(kind="node")]
        with output.open("w") as file, subprocess.Popen(["node", "-e", PROGRAM, cluster.uri], cwd=EXAMPLES / "node", stdout=file) as application:
            try:
                require(lambda: "running" in output.read_text(), "the application")
                time.sleep(1)
                with paused(nodes):
                    time.sleep(0.5 if IS_CONTROL else 4)
                time.sleep(4)
            finally:
                application.kill()
        errors = [line for line in output.read_text().splitlines() if line != "running"]
    return bool(errors), f"withTransaction gave up {len(errors)} times among 20 workers" + "".join(f": {it}" for it in errors[:2])


run(finding)
