"""One group is full. Transactions of one kind each use a single group, now that one and now another.

The gate took the kind to be likely to use the full group, and so kept those for the other group in its line too.
"""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run, shard_by_range
from _costly import CLIENTS, COSTLY, keep_updating

SECONDS = 20
WAIT_MAX_S = 2


async def fill(port: int) -> None:
    crowd = [keep_updating(port, "127.0.0.1", key, COSTLY, 0, []) for key in range(CLIENTS)]
    await asyncio.wait([asyncio.create_task(client) for client in crowd], timeout=SECONDS)


def finding() -> tuple[bool, str]:
    with Cluster(groups=2) as cluster, ThreadPoolExecutor(200) as threads:
        client = cluster.client(maxPoolSize=None)
        shard_by_range(client, "freight.parcels", "_id", 10_000)
        parcels = client.freight.parcels
        parcels.insert_many({"_id": key} for key in range(CLIENTS))

        def book(key: int) -> float:
            began = time.monotonic()
            with client.start_session() as session:
                session.with_transaction(lambda it: parcels.insert_one({"_id": key}, session=it))
            return time.monotonic() - began

        threads.submit(asyncio.run, fill(cluster.port))
        elsewhere = []
        for number in range(10 * SECONDS):
            threads.submit(book, CLIENTS + number)
            elsewhere.append(threads.submit(book, 10_000 + number))
            time.sleep(0.1)
        longest = max(booking.result() for booking in elsewhere)
        return longest > WAIT_MAX_S, f"a transaction in the idle group took {longest:.2f} s"


run(finding)
