"""One address keeps a group full of costly updates, and also reads from that group twenty times a second. The reads should pass the updates.

The gate keeps a few places for kinds of command that have nobody in line. Once a read had found those in use it joined the line, and so did every later one.
From then on each waited as long as the crowd did, and one with a shorter time limit was never served.
"""

import asyncio
import statistics
import time

import pymongo
from _cluster import Cluster, run
from _costly import CLIENTS, COSTLY, keep_updating

SETTLED_S, BURST, READS = 12, 20, 100


async def median_waits(cluster: Cluster) -> tuple[float, float]:
    """Gives that of an update, and that of a read."""
    updates: list[list[float]] = []
    parcels = pymongo.AsyncMongoClient(f"127.0.0.1:{cluster.port}", maxPoolSize=BURST + READS, minPoolSize=BURST).freight.parcels

    async def read(delay_s: float) -> float:
        await asyncio.sleep(delay_s)
        began = time.monotonic()
        await parcels.find_one({"_id": CLIENTS})
        return time.monotonic() - began

    await read(0)
    crowd = [asyncio.create_task(keep_updating(cluster.port, "127.0.0.1", key, COSTLY, 0, updates)) for key in range(CLIENTS)]
    reads = await asyncio.gather(*(read(SETTLED_S + max(0, place) / 20) for place in range(-BURST, READS)))
    assert not any(client.done() for client in crowd)
    return statistics.median(span[1] - span[0] for span in updates if len(span) == 2), statistics.median(reads)


def finding() -> tuple[bool, str]:
    with Cluster(groups=1, router_threads=1) as cluster:
        cluster.client().freight.parcels.insert_many({"_id": key} for key in range(CLIENTS + 1))
        update_s, read_s = asyncio.run(median_waits(cluster))
        return read_s > update_s / 4, f"a read waited {read_s:.2f} s, and an update {update_s:.2f} s"


run(finding)
