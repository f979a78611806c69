"""An ordinary rolling restart of two routers gives errors to a busy Node application that names both, if its driver polls them.

Drivers poll with `serverMonitoringMode=poll`, and by default on AWS Lambda and the like. `waybill cluster restart` restarts one router and then the other. The first goes
well. The driver goes on choosing the second until it closes, and then `runCommand`, `createIndex` and `$merge` fail with 91, "this router is stopping".

Promise broken: P125, "No error reaches an application whose connection string names two routers or more" (docs/operate/repair.md), and CHANGELOG.md's "Node's, polling and
load-balanced drivers get past a router that is stopping". 0.3.0 has it too.

Cause: Node's driver averages each router's last ten timings, and forgets them only when a poll fails. The first router was down between two polls, so its `SLOW_HELLO` of
500 ms (crates/wire/src/leaving.rs) stays in its average for 100 s. The second router's one slow timing then only makes the two equal, and the driver uses both.

CONTROL=1 has the driver stream, so that it sees the first router exit. It needs `npm ci` in examples/node."""
import subprocess
import time
from pathlib import Path

from _clients import EXAMPLES, IS_CONTROL
from _cluster import Cluster, require, run

PROGRAM = """
const {MongoClient} = require("mongodb");
const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
async function application() {
  const freight = (await MongoClient.connect(process.argv[1])).db("freight");
  for (;;) {
    await freight.command({count: "pallets"}).catch((error) => console.log(`${error}`));
    await sleep(20);
  }
}
(async () => {
  for (let n = 0; n < 6; n++) {
    application();
    await sleep(500);
  }
  console.log("running");
})();
"""


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        cluster.client().freight.pallets.insert_one({})
        output = Path(cluster.temp, "output")
        command = ["node", "-e", PROGRAM, f"{cluster.uri}?serverMonitoringMode={'stream' if IS_CONTROL else 'poll'}"]
        with output.open("w") as file, subprocess.Popen(command, cwd=EXAMPLES / "node", stdout=file) as applications:
            try:
                require(lambda: "running" in output.read_text(), "the applications")
                cluster.cli("restart", "router-0", "router-1")
                time.sleep(1)
            finally:
                applications.kill()
        errors = [line for line in output.read_text().splitlines() if line != "running"]
    return bool(errors), f"{len(errors)} commands of 6 applications failed in a rolling restart of two routers" + "".join(f": {it}" for it in errors[:1])


run(finding)
