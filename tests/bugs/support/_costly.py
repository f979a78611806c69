"""A crowd from one address that keeps sending costly updates to one group, and a client at another whose updates are cheap."""

import asyncio
import statistics
import struct
import time
from typing import Any

import bson
from _cluster import Cluster

CLIENTS = 700
STEPS = 8000
COSTLY = [{"$set": {"rank": {"$reduce": {"input": {"$range": [0, STEPS]}, "initialValue": "$_id", "in": {"$max": ["$$value", "$$this"]}}}}}]


async def keep_updating(port: int, address: str, key: int, update: Any, delay_s: float, times: list[list[float]]) -> None:
    """Notes when each command was sent, and then when it succeeded."""
    await asyncio.sleep(delay_s)
    reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=(address, 0))
    body = bson.encode({"update": "parcels", "updates": [{"q": {"_id": key}, "u": update}], "$db": "freight"})
    while True:
        times.append(span := [time.monotonic()])
        while len(span) == 1:
            writer.write(struct.pack("<iiiiIB", 21 + len(body), key, 0, 2013, 0, 0) + body)
            (length,) = struct.unpack("<i", await reader.readexactly(4))
            if bson.decode((await reader.readexactly(length - 4))[17:])["ok"]:
                span.append(time.monotonic())


async def crowd_and_bystander(port: int, from_s: float, until_s: float) -> list[float]:
    """Gives the median wait of a costly write, and of a cheap one."""
    costly: list[list[float]] = []
    cheap: list[list[float]] = []
    clients = [keep_updating(port, "127.0.0.1", key, COSTLY, 0, costly) for key in range(CLIENTS)]
    clients.append(keep_updating(port, "127.0.0.2", CLIENTS, {"$inc": {"scans": 1}}, from_s, cheap))
    ended, _ = await asyncio.wait([asyncio.create_task(client) for client in clients], timeout=until_s)
    [task.result() for task in ended]
    return [statistics.median([*span, time.monotonic()][1] - span[0] for span in spans) for spans in (costly, cheap)]


def cheap_writes_wait(from_s: float, until_s: float) -> tuple[bool, str]:
    """The crowd begins at once, and the cheap writes `from_s` later."""
    with Cluster(groups=1) as cluster:
        cluster.client().freight.parcels.insert_many({"_id": key} for key in range(CLIENTS + 1))
        costly_s, cheap_s = asyncio.run(crowd_and_bystander(cluster.port, from_s, until_s))
        return cheap_s > costly_s / 4, f"a cheap write waited {cheap_s:.2f} s, and a costly one {costly_s:.2f} s"
