"""A backlog of log for a member that is away, and how long a group takes no write."""
import os
import random
import signal
import time

import pymongo
from bson import encode
from bson.raw_bson import RawBSONDocument

from _cluster import paused, require


def write_log(cluster, client, mib, group="g0"):
    """Inserts small documents with twenty indexed tags each, until the primary's log has grown to this size."""
    scans, dice = client.freight.scans, random.Random(0)
    scans.create_index("tags")
    deadline = time.monotonic() + 170
    while cluster.primary(group)["log_bytes"] < mib << 20:
        if time.monotonic() > deadline:
            raise TimeoutError("the log did not grow to that size")
        for _ in range(10):
            tagged = ({"tags": [dice.getrandbits(60) for _ in range(20)]} for _ in range(2000))
            scans.insert_many([RawBSONDocument(encode(it)) for it in tagged], ordered=False)


def seconds_to_a_write(client, limit_s):
    began = time.monotonic()
    while time.monotonic() - began < limit_s:
        try:
            with pymongo.timeout(2):
                client.freight.pallets.insert_one({})
            break
        except pymongo.errors.PyMongoError:
            time.sleep(0.05)
    return time.monotonic() - began


def churn_log(cluster, client, mib, group="g0"):
    """Rewrites 500 documents' indexed tags, to and fro, until the primary's log has grown to this size. The data stays at a few MiB."""
    routes = client.freight.routes
    routes.create_index("stops")
    routes.insert_many({"_id": id} for id in range(500))
    deadline, turn = time.monotonic() + 170, 0
    while cluster.primary(group)["log_bytes"] < mib << 20:
        if time.monotonic() > deadline:
            raise TimeoutError("the log did not grow to that size")
        for _ in range(4):
            turn += 1
            routes.update_many({}, {"$set": {"stops": list(range(turn % 2, 400, 2))}})


def fail_over_beside(cluster, client, name, tries=3):
    """Kills the primary, with the other secondaries paused for a fifth of a second so that this one is likely to stand first.

    It is tried again if another wins all the same. Returns the last time without a write, and what happened, in words.
    """
    for left in reversed(range(tries)):
        primary, returned = cluster.primary("g0"), cluster.processes(name=name)[0]
        with paused([node["pid"] for node in cluster.nodes("g0") if node["name"] not in (name, primary["name"])]):
            os.kill(primary["pid"], signal.SIGKILL)
            time.sleep(0.2)
        gap, successor = seconds_to_a_write(client, 90), cluster.primary("g0")["name"]
        if successor == name or gap > 5 or not left:
            return gap, (f"no write was acknowledged for {gap:.1f} s after {primary['name']} was killed; {name} was back, and had applied "
                         f"{returned['applied']} of {returned['majority_committed']} entries; {successor} leads")
        cluster.cli("start", primary["name"])
        require(lambda: cluster.processes(name=primary["name"], state="backup"), "the old primary to catch up", 60)
