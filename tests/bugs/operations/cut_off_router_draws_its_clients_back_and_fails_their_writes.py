"""A router that is cut off goes on failing writes for as long as the cut lasts, although the other router is well. On 0.5.0 the errors end within seconds.

The PyMongo clients name both routers, and have `localThresholdMS=500`, as one does to spread work over sites. Some have `retryWrites=false`, and insert. The others send a `MongoClient.bulk_write` with an `UpdateMany`.
Those that poll get error 11602 about once a second, and those that stream at each heartbeat. With the default threshold the same happens at each heartbeat if the other router was itself cut off shortly before.

Promise broken: P50, that a router that is cut off sends its clients elsewhere after about three seconds.

Cause: such a router now answers every stock driver's `hello` (`await_change` in crates/wire/src/commands/handshake.rs), and only 250 ms late (`steer` in leaving.rs). A refusal makes the driver
leave it only until the next answer, which a polling driver asks for at once. From then on nothing but that delay keeps the driver away.

CONTROL=1 leaves out the cut. It needs root and nftables."""
import collections
import threading
import time

import pymongo

from _clients import IS_CONTROL
from _cluster import Cluster, run
from _core_cuts import both_ways, drop, enter_own_network

GRACE_S, CUT_S = 10, 30


def bulk_write(client):
    client.bulk_write([pymongo.UpdateMany({"site": "Oslo"}, {"$inc": {"checks": 1}}, namespace="freight.pallets")])


def insert(client):
    client.freight.scans.insert_one({})


def work(name, write, client, outcomes):
    while True:
        began = time.monotonic()
        try:
            write(client)
            outcomes.append((began, None))
        except pymongo.errors.PyMongoError:
            outcomes.append((began, name))
        time.sleep(0.05)


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        outcomes = []
        cluster.client().freight.pallets.insert_one({"site": "Oslo"})
        for mode in ("stream", "poll"):
            for write in (bulk_write, insert):
                client = cluster.client(localThresholdMS=500, serverMonitoringMode=mode, retryWrites=write is bulk_write)
                threading.Thread(target=work, args=(f"{mode} {write.__name__}", write, client, outcomes), daemon=True).start()
        time.sleep(3)
        if not IS_CONTROL:
            drop(both_ways(cluster.processes(name="router-1"), cluster.processes(kind="node")))
        cut_at = time.monotonic()
        time.sleep(CUT_S)
        late = [error for began, error in list(outcomes) if began > cut_at + GRACE_S]
    errors = collections.Counter(error for error in late if error)
    return bool(errors), f"of {len(late)} writes that began over {GRACE_S} s after the cut, {errors.total()} failed: {dict(errors)}"


enter_own_network()
run(finding)
