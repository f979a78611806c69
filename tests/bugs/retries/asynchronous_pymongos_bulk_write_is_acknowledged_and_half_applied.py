"""`AsyncMongoClient`'s `collection.bulk_write` returns success with only its first kind of write applied, after the nodes have paused for four seconds.

The application has the stock driver with default settings, and more tasks than connections, as is usual with asyncio. Each call inserts a pallet and then bills it. Afterwards some pallets whose
calls were acknowledged have never been billed.

Promise broken: P10, that an acknowledged write survives kills and cuts, P21, and P143, that the stock Python driver works unchanged.

Cause: that of `pymongos_bulk_write_is_acknowledged_and_half_applied_after_a_short_outage`, since `_AsyncBulk._execute_command` has the same code. A cut-off router's failed `hello` makes the driver
fail whoever waits for a connection, and the retry takes its first run of like writes for the last. This driver's name in the handshake is `PyMongo|c|async`, which a fix that goes by names must cover.

CONTROL=1 leaves out the pause."""
import asyncio
import itertools
import random
import threading
import time

from pymongo import AsyncMongoClient, InsertOne, UpdateOne
from pymongo.errors import PyMongoError

from _clients import IS_CONTROL
from _cluster import Cluster, paused, require, run

TASKS = 300
ROUNDS = 3


async def work(pallets, worker, acknowledged):
    for serial in itertools.count():
        await asyncio.sleep(random.random())
        pallet = {"_id": f"{worker}-{serial}"}
        try:
            await pallets.bulk_write([InsertOne(pallet), UpdateOne(pallet, {"$set": {"billed": True}})])
        except PyMongoError:
            continue
        acknowledged.append(pallet["_id"])


async def application(uri, acknowledged):
    pallets = AsyncMongoClient(uri).freight.pallets
    await asyncio.gather(*(work(pallets, worker, acknowledged) for worker in range(TASKS)))


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        nodes = [node["pid"] for node in cluster.processes(kind="node")]
        cluster.client().freight.create_collection("pallets")
        acknowledged = []
        threading.Thread(target=asyncio.run, args=(application(cluster.uri, acknowledged),), daemon=True).start()
        require(lambda: len(acknowledged) > 1000, "the application")
        for _ in range(ROUNDS):
            with paused([] if IS_CONTROL else nodes):
                time.sleep(4)
            time.sleep(3)
            promised = set(acknowledged)
            if unbilled := promised - {pallet["_id"] for pallet in cluster.client().freight.pallets.find({"billed": True})}:
                break
    return bool(unbilled), f"{len(unbilled)} of {len(promised)} acknowledged calls never made their update"


run(finding)
