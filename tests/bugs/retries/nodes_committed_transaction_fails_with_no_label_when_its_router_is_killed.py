"""Node's `withTransaction` throws an error with no label for a transaction that has committed, when one of two routers is killed.

The application has the stock driver with default settings, and thirty workers, so none waits for a connection. Each call inserts one payment. The manual says to go by the label: an unknown outcome has
`UnknownTransactionCommitResult`, and with no label "the transaction is aborted". An application that believes that, and pays again, pays twice. The known issues speak only of transactions that fail.

Promise broken: P39, that a commit of unknown outcome is labelled so, as the application sees it, and P143.

Cause: it is the driver's alone, and no reply of a router's has a part in it. The first broken connection clears the pool. Driver 7.8 then takes the errors of all the others for stale, and returns them
before it adds any label (`decorateCommandError` in sdam/server.js). So those commits are not repeated. Nor are the retryable writes beside them. docs/develop/transactions.md should say that a
network error from this driver leaves the outcome unknown, whatever its labels.

CONTROL=1 kills no router. It needs `npm ci` in examples/node."""
import os
import signal
import subprocess
import time
from pathlib import Path

from _clients import EXAMPLES, IS_CONTROL
from _cluster import Cluster, require, run

ROUNDS = 6
PROGRAM = """
const {MongoClient} = require("mongodb");
const client = new MongoClient(process.argv[1]), payments = client.db("freight").collection("payments");
for (let worker = 0; worker < 30; worker++) (async () => {
  for (let serial = 0; ; serial++) {
    await new Promise((wake) => setTimeout(wake, 20 * Math.random()));
    const _id = `${worker}-${serial}`, pay = (session) => payments.insertOne({_id}, {session});
    await client.withSession((session) => session.withTransaction(pay)).catch((error) => error.errorLabels.length || console.log(_id));
  }
})();
"""


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        payments, output = cluster.client().freight.create_collection("payments"), Path(cluster.temp, "output")
        with output.open("w") as file, subprocess.Popen(["node", "-e", PROGRAM, cluster.uri], cwd=EXAMPLES / "node", stdout=file) as application:
            try:
                require(lambda: payments.count_documents({}) > 500, "the application")
                for done in range(1, ROUNDS + 1):
                    if not IS_CONTROL:
                        router = cluster.routers()[done % 2]
                        os.kill(router["pid"], signal.SIGKILL)
                        time.sleep(0.5)
                        cluster.cli("start", router["name"])
                    time.sleep(3)
                    unlabelled = output.read_text().split()
                    if committed := payments.count_documents({"_id": {"$in": unlabelled}}):
                        break
            finally:
                application.kill()
    return bool(committed), f"after {done} rounds, {len(unlabelled)} calls failed with no label, and {committed} of those had committed"


run(finding)
