"""Behind a load balancer that checks `/ready`, as the manual says to, a pause of six seconds in the nodes ends a change stream for good, and fails Node's `withTransaction`.

The applications have stock drivers with `loadBalanced=true`, and no other setting. The streams of all four drivers end alike. A transaction may even have committed, and its error
then lacks `UnknownTransactionCommitResult`. HAProxy 2.6 with its default timing gives the same after nine seconds. If it checks only the port, the stream survives those, but a transaction can
still fail, with a server's error.

Promise broken: P51, which CHANGELOG.md words as "a short outage of every node no longer ends a polling or load-balanced driver's change stream, nor fails `withTransaction` in Node or Java".

Cause: a cut-off router fails a stream's `getMore`, and sends a load-balanced driver away (`evict_if_balanced` in crates/wire/src/leaving.rs), so that it may go on through another router. The new
connection is meant to wait in `outwait_cut`. But every router fails `/ready` at the same moment, so the balancer has nowhere to send it, and closes it. Such a driver has no monitor to wait for, and spends
its one resumption, or its three tries, at once. The test of that promise, `short_outage_ends_a_polling_drivers_stream`, has `loadBalanced=true` with no balancer.

CONTROL=1 leaves out the pause. It needs `npm ci` in examples/node."""
import subprocess
import threading
import time
from pathlib import Path

import pymongo

from _clients import EXAMPLES, IS_CONTROL, Balancer
from _cluster import Cluster, paused, poll, require, run

WORKERS = 20
PROGRAM = """
const {MongoClient} = require("mongodb");
const client = new MongoClient(process.argv[1]), stock = client.db("freight").collection("stock");
for (let worker = 0; worker < Number(process.argv[2]); worker++) (async () => {
  for (;;) {
    await new Promise((wake) => setTimeout(wake, 200 * Math.random()));
    const count = (session) => stock.updateOne({_id: worker}, {$inc: {crates: 1}}, {session});
    await client.withSession((session) => session.withTransaction(count)).catch((error) => console.log(error.name));
  }
})();
"""


def follow(stream, outcome):
    try:
        outcome.append(stream.next()["operationType"])
    except pymongo.errors.PyMongoError as error:
        outcome.append(f"ended by {type(error).__name__}")


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        freight, outcome, output = cluster.client().freight, [], Path(cluster.temp, "output")
        freight.stock.insert_many({"_id": worker} for worker in range(WORKERS))
        freight.create_collection("pallets")
        nodes = [node["pid"] for node in cluster.processes(kind="node")]
        uri = Balancer(cluster.port + 90, {router["port"]: router["http"].removeprefix("http://") for router in cluster.routers()}).uri
        threading.Thread(target=follow, args=(pymongo.MongoClient(uri).freight.pallets.watch(), outcome), daemon=True).start()
        with output.open("w") as file, subprocess.Popen(["node", "-e", PROGRAM, uri, str(WORKERS)], cwd=EXAMPLES / "node", stdout=file) as application:
            try:
                require(lambda: freight.stock.count_documents({"crates": {"$gt": 5}}) == WORKERS, "the workers")
                with paused([] if IS_CONTROL else nodes):
                    time.sleep(6)
                time.sleep(5)
                freight.pallets.insert_one({})
                poll(lambda: outcome, 20)
            finally:
                application.kill()
        seen, failures = list(outcome), output.read_text().split()
    return seen != ["insert"] or bool(failures), f"the stream gave {seen}, and {len(failures)} transactions failed: {sorted(set(failures))}"


run(finding)
