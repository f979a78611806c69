"""An ordinary rolling restart of two routers gives errors to a PyMongo application that polls them, if any other driver is connected that streams.

Drivers poll with `serverMonitoringMode=poll`, and by default on AWS Lambda and the like. This one names both routers. It goes on choosing the second until that closes,
and then `runCommand` fails with 91, "this router is stopping". The other driver is idle, and has its default settings.

Promise broken: P125, "No error reaches an application whose connection string names two routers or more" (docs/operate/repair.md). The known issues name only Node's driver.

Cause: since d553f02b, a driver that streams holds a drain for 13 s. So one that polls within the first three seconds times the first router twice, at `SLOW_HELLO`
(crates/wire/src/leaving.rs) each time, and averages 180 ms. That router is back before the next poll, which leaves 145 ms. The second router's one slow timing makes
only 100 ms, so it seems the nearer. With one slow timing of the first, they are 80 and 100 ms, which steers the driver. The build before that commit, and 0.3.0, say OK.

CONTROL=1 leaves out the driver that streams."""
import os
import threading
import time

from pymongo.errors import PyMongoError

from _cluster import Cluster, run

HEARTBEAT_S = 10


def application(client, errors, is_over):
    while not is_over.wait(0.02):
        try:
            client.freight.command("count", "pallets")
        except PyMongoError as error:
            errors.append(str(error)[:40])


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        bystander = cluster.client()
        bystander.freight.pallets.insert_one({})
        if os.environ.get("CONTROL") == "1":
            bystander.close()
        errors, is_over = [], threading.Event()
        for _ in range(3):
            threading.Thread(target=application, args=(cluster.client(serverMonitoringMode="poll"), errors, is_over), daemon=True).start()
            time.sleep(0.1)
        time.sleep(HEARTBEAT_S - 1)
        began = time.monotonic()
        cluster.cli("restart", "router-0", "router-1")
        took = time.monotonic() - began
        time.sleep(1)
        is_over.set()
        seen = list(errors)
    return bool(seen), f"{len(seen)} commands of 3 applications failed in a rolling restart of two routers, of {took:.0f} s" + "".join(f": {it}" for it in seen[:1])


run(finding)
