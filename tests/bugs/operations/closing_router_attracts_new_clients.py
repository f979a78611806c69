"""Programs that start during a rolling restart get errors, though they name both routers and use their driver's default settings.

One router has an idle cursor, as any report or tailing client leaves, so its drain takes all of `drain_s`. Meanwhile short programs start, one every 50 ms. Each makes a new
client and sends `createIndexes`, as many frameworks do when they start. Of those that start in the drain's last two seconds, about half wait, and then fail with 91.

Promise broken: P125, "No error reaches an application whose connection string names two routers or more" (docs/operate/repair.md). The cursor that is lost is not theirs.
It is `new_client_gets_errors_from_a_restart` again, in a later stage of the drain.

Cause: c72f1a38. Once the router is `Closing`, `first_hello_delay` in crates/wire/src/leaving.rs delays no first `hello`, not even one that is known to be a monitor's. So a new
driver finds it as quick as the other, and chooses it. Its command is held and then refused, and only those that the driver retries are saved. Release 0.3.0 says OK.

CONTROL=1 leaves out the cursor, so that the router is closing for only a moment."""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo

from _cluster import Cluster, run

DRAIN_S = 5


def short_program(uri):
    try:
        with pymongo.MongoClient(uri) as client:
            client.freight.pallets.create_index("depot")
    except pymongo.errors.PyMongoError as error:
        return str(error)[:60]


def finding():
    with Cluster(groups=1, cache_mib=64, drain_s=DRAIN_S) as cluster, ThreadPoolExecutor(100) as pool:
        pallets = pymongo.MongoClient("127.0.0.1", cluster.port).freight.pallets
        pallets.insert_many({} for _ in range(10))
        pallets.create_index("depot")
        report = pallets.find(batch_size=2)
        if os.environ.get("CONTROL") != "1":
            next(report)
        os.kill(cluster.routers()[0]["pid"], signal.SIGTERM)
        end, programs = time.monotonic() + DRAIN_S + 1, []
        time.sleep(0.5)
        while time.monotonic() < end:
            programs.append(pool.submit(short_program, cluster.uri))
            time.sleep(0.05)
        errors = [error for program in programs if (error := program.result())]
    return bool(errors), f"{len(errors)} of {len(programs)} new clients failed while one router of two was stopped" + "".join(f": {it}" for it in errors[:1])


run(finding)
