"""Node's `client.bulkWrite` applies a hundred increments twice, and returns success, when its router is restarted in the orderly way and then crashes.

The application has the stock driver with default settings, and one router. One call has an `updateMany` and four large scans, and then charges 100 pallets with `updateOne`. The driver sends
that as two batches. Afterwards the pallets have been charged twice, while the result counts each once. Two locks only set the pace, so that both faults meet the second batch.

Promise broken: P143, that the stock Node driver works unchanged, and P43, since the driver takes the batch for a retryable write.

Cause: two things together.
- Driver 7.8 decides whether a batch gets a number before it has built it, and so by the batch before (`canRetryWrite` in operations/client_bulk_write). One that follows an `updateMany` gets none.
  It is allowed one try, until an error says `SystemOverloadedError`. It then has three, and is repeated after a broken connection too. That is the driver's mistake.
- A closing router refuses a write without a number with those labels (`unrun` in crates/wire/src/leaving.rs). Without them, the call would fail there, with nothing doubled.

CONTROL=1 leaves out the orderly restart, and the call then fails at the crash. It needs `npm ci` in examples/node."""
import collections
import os
import signal
import subprocess
import threading

import pymongo

from _clients import EXAMPLES, IS_CONTROL
from _cluster import Cluster, require, run

PALLETS = 100
PROGRAM = """
const {MongoClient} = require("mongodb");
(async () => {
  const client = await MongoClient.connect(process.argv[1]), namespace = "freight.pallets";
  const scan = (_, n) => ({namespace: "freight.scans", name: "replaceOne", filter: {_id: n}, replacement: {image: "x".repeat(13e6)}, upsert: true});
  const charge = (_, n) => ({namespace, name: "updateOne", filter: {_id: n}, update: {$inc: {days: 1}}});
  const first = {namespace: "freight.runs", name: "updateMany", filter: {}, update: {$set: {state: "begun"}}};
  const scans = Array.from({length: 4}, scan);
  const writes = [...scans.slice(0, 3), first, scans[3], ...Array.from({length: Number(process.argv[2])}, charge)];
  console.log(await client.bulkWrite(writes).then((result) => `succeeded with ${result.modifiedCount} changes`, (error) => `failed with ${error.name}`));
  process.exit();
})();
"""


def hold(client, collection, key):
    session = client.start_session()
    session.start_transaction()
    client.freight[collection].update_one({"_id": key}, {"$set": {"held": True}}, session=session)
    return session


def is_closing(client):
    try:
        with pymongo.timeout(0.3):
            client.freight.runs.find_one()
    except pymongo.errors.PyMongoError:
        return True


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        uris = [f"mongodb://127.0.0.1:{router['port']}/" for router in cluster.routers()]
        (probe, other), name = map(pymongo.MongoClient, uris), cluster.routers()[0]["name"]
        freight = other.freight
        freight.pallets.insert_many({"_id": n, "days": 0} for n in range(PALLETS))
        freight.runs.insert_one({"_id": 0})
        probe.freight.runs.find_one()
        in_first, in_second = hold(other, "runs", 0), hold(other, "pallets", PALLETS // 2)
        with subprocess.Popen(["node", "-e", PROGRAM, uris[0], str(PALLETS)], cwd=EXAMPLES / "node", stdout=subprocess.PIPE, text=True) as application:
            try:
                require(lambda: freight.scans.count_documents({}) == 3, "the first batch")
                restart = threading.Thread(target=lambda: IS_CONTROL or cluster.cli("restart", name))
                restart.start()
                require(lambda: IS_CONTROL or is_closing(probe), "the router to close")
                in_first.abort_transaction()
                restart.join()
                require(lambda: application.poll() is not None or freight.pallets.count_documents({"days": 1}) == PALLETS // 2, "the second batch")
                os.kill(cluster.routers()[0]["pid"], signal.SIGKILL)
                in_second.abort_transaction()
                require(lambda: cluster.routers()[0]["state"] != "up", "the router to die")
                cluster.cli("start", name)
                outcome = application.communicate(timeout=40)[0].strip()
            finally:
                application.kill()
        days = collections.Counter(pallet["days"] for pallet in freight.pallets.find())
    return max(days) > 1, f"the call {outcome}; the pallets' counters and how many have each are {dict(days)}"


run(finding)
