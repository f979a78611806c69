"""A rolling restart gives errors to a quiet application that names both routers, with its driver's default settings.

One router gets SIGTERM, as in docs/operate/repair.md. Node's application is idle for a little over a second, and then sends `updateMany`, `createIndex` and a `$merge`. The last two
fail with 91, "this router is stopping", if they go to that router, though the other is well. So does `runCommand`, in PyMongo too. A driver that knows `RetryableError` repeats the first.
With requests at random times, two a second from four drivers, it took 12 restarts to show.

Promise broken: P125, "No error reaches an application whose connection string names two routers or more" (docs/operate/repair.md). None of that page's exceptions applies.

Cause: since 63e7987c, `Drain::run` in crates/server/src/router/drain.rs does not wait for a driver that streams, since "it sees the exit". But the exit no longer follows the
quiet second at once. `Leaving::Closed` comes first, for 0.2 to 1 s and then as long as `deregister` takes, and refuses new commands. Meanwhile the monitor's waiting `hello` says
nothing, and the driver has not been steered, so it goes on choosing this router. Only what the driver retries is saved. In 0.3.0 the router exits at once, and the script says OK.

CONTROL=1 sends the commands 3 s after the signal, when the router has gone. It needs `npm ci` in examples/node."""
from _clients import IS_CONTROL, node
from _cluster import Cluster, require, run

PROGRAM = """
const {MongoClient} = require("mongodb");
const [uri, pid, idle] = process.argv.slice(1);
const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
(async () => {
  const clients = await Promise.all(Array.from({length: 12}, () => MongoClient.connect(uri)));
  const all = clients.map((client) => client.db("freight").collection("pallets"));
  for (let round = 0; round < 10; round++) await Promise.all(all.map((pallets) => pallets.insertOne({})));
  const requests = {
    updateMany: (pallets) => pallets.updateMany({}, {$inc: {days: 1}}),
    createIndex: (pallets) => pallets.createIndex({days: 1}),
    $merge: (pallets) => pallets.aggregate([{$limit: 1}, {$merge: "report"}]).toArray(),
  };
  const kinds = Object.entries(requests);
  for (const [, request] of kinds) await request(all[0]);
  await sleep(300);
  process.kill(+pid, "SIGTERM");
  await sleep(+idle);
  await Promise.all(all.map((pallets, n) => kinds[n % 3][1](pallets).catch((error) => console.log(`${kinds[n % 3][0]}: ${error}`))));
  process.exit(0);
})();
"""


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        for idle_ms in (3000,) if IS_CONTROL else (1170, 1240, 1310):
            router = cluster.routers()[0]
            if errors := node(PROGRAM, cluster.uri, router["pid"], idle_ms).splitlines():
                return True, f"{len(errors)} of 12 requests failed, {idle_ms} ms after one router of two was asked to stop: {sorted(set(errors))}"
            require(lambda: not cluster.routers()[0].get("pid"), "the router to exit")
            cluster.cli("start", router["name"])
    return False, "no request failed while one router of two was stopped"


run(finding)
