"""An orderly restart of one router gives errors to applications that name two, if the other had been cut off shortly before. On 0.5.0 it gives none.

router-1 is cut off from the nodes for 45 s, and is well again when router-0 is restarted. Four PyMongo clients with default settings send a `MongoClient.bulk_write` with an `UpdateMany`.
Four with `retryWrites=false` insert. Both kinds get error 11602. So does Java's client `bulkWrite`.

Promise broken: P224, that a rolling restart gives no error to an application that names two routers. docs/operate/repair.md allows this error only to a driver that knows one router.

Cause: a router that is cut off now answers `hello` 250 ms late (`steer` in crates/wire/src/leaving.rs), where it used to fail it, which made the driver forget its timings. That is "less than a drain's delay",
but it is given at every heartbeat, so the driver's average nears 250 ms. A drain gives 500 ms once, and then a fifth of that, so its average stays at 100 ms. The driver keeps to the router that is leaving until
it is refused, and these two kinds of call are not repeated.

CONTROL=1 leaves out the cut. It needs root and nftables."""
import collections
import threading
import time

import pymongo

from _clients import IS_CONTROL
from _cluster import Cluster, run
from _core_cuts import both_ways, drop, enter_own_network, heal


def bulk_write(client):
    client.bulk_write([pymongo.UpdateMany({"site": "Oslo"}, {"$inc": {"checks": 1}}, namespace="freight.pallets")])


def insert(client):
    client.freight.scans.insert_one({})


def work(write, client, outcomes):
    while True:
        try:
            write(client)
            outcomes.append(None)
        except pymongo.errors.PyMongoError as error:
            outcomes.append((write.__name__, "this router is stopping" in str(error) and "stopping" or str(error)[:60]))
        time.sleep(0.05)


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        outcomes = []
        cluster.client().freight.pallets.insert_one({"site": "Oslo"})
        for write, options in [(bulk_write, {}), (insert, {"retryWrites": False})] * 4:
            threading.Thread(target=work, args=(write, cluster.client(**options), outcomes), daemon=True).start()
        time.sleep(3)
        if not IS_CONTROL:
            drop(both_ways(cluster.processes(name="router-1"), cluster.processes(kind="node")))
            time.sleep(45)
            heal()
        time.sleep(4)
        before = len(outcomes)
        cluster.cli("restart", "router-0")
        time.sleep(1)
        during = outcomes[before:]
    errors = collections.Counter(error for error in during if error)
    return bool(errors), f"{errors.total()} of {len(during)} writes failed during the restart: {dict(errors)}"


enter_own_network()
run(finding)
