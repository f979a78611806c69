"""Things to time while the job runs: bare round trips, and requests that each wait for one thing more than the last."""

import contextlib
import random
import socket
import struct
import time
from collections.abc import Callable

# Takes the probe's name and its time in µs.
Note = Callable[[str, int], None]

ROUND_TRIP_GAP_S = 0.05
REQUEST_GAP_S = 0.2
# The place of `tcpi_rtt` in `struct tcp_info`.
RTT_OFFSET = 68
PROBE_KEYS = 1000


def answer_round_trips(address: str, port: int) -> None:
    with socket.create_server((address, port), backlog=1024) as listener:
        while True:
            with contextlib.suppress(OSError):
                listener.accept()[0].close()


def time_round_trips(others: list[str], port: int, note: Note) -> None:
    """The kernel times each handshake, so no time includes this thread's own wait for a processor."""
    addresses = {host: socket.gethostbyname(host) for host in others}
    while True:
        host = random.choice(others)
        with contextlib.suppress(OSError), socket.create_connection((addresses[host], port), timeout=0.9) as connection:
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, RTT_OFFSET + 4)
            note(f"round_trip/{host}", struct.unpack_from("I", info, RTT_OFFSET)[0])
        time.sleep(random.expovariate(1 / ROUND_TRIP_GAP_S))


def time_requests(uri: str, owner: str, note: Note) -> None:
    """A ping waits for the router, a plain write for replication too, and a retryable write for its claim as well.

    No one else uses their documents, so none waits for a lock.
    """
    # Only the routers' machines need the driver.
    import pymongo

    plain, retryable = (pymongo.MongoClient[dict](uri, retryWrites=retries, w="majority") for retries in (False, True))
    while True:
        with contextlib.suppress(pymongo.errors.PyMongoError):
            plain.admin.command("shardCollection", "probes.probes", key={"_id": "hashed"})
            break
        time.sleep(1)

    def key() -> dict[str, str]:
        return {"_id": f"{owner}/{random.randrange(PROBE_KEYS)}"}

    requests: dict[str, Callable[[], object]] = {
        "ping": lambda: plain.admin.command("ping"),
        "read": lambda: plain.probes.probes.find_one(key()),
        "plain_write": lambda: plain.probes.probes.update_one(key(), {"$inc": {"writes": 1}}, upsert=True),
        "retryable_write": lambda: retryable.probes.probes.update_one(key(), {"$inc": {"writes": 1}}, upsert=True),
    }
    while True:
        for name in random.sample(list(requests), len(requests)):
            began = time.perf_counter()
            with contextlib.suppress(pymongo.errors.PyMongoError):
                requests[name]()
                note(f"request/{name}", round((time.perf_counter() - began) * 1e6))
        time.sleep(REQUEST_GAP_S)
