"""A small pool, which transactions and plain writes share. They all want the same few documents."""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from pymongo.errors import OperationFailure

DOCKS, ONE_MORE = (0, 100, 200), {"$inc": {"booked": 1}}
POOL, TRANSACTIONS, WRITERS, SECONDS = 10, 30, 20, 8


def place_docks(client):
    """Puts one in each of three groups."""
    client.admin.command("balancerStop")
    client.admin.command("shardCollection", "freight.docks", key={"_id": 1})
    for dock in DOCKS[1:]:
        client.admin.command("split", "freight.docks", middle={"_id": dock})
    for group, dock in enumerate(DOCKS):
        client.admin.command("moveChunk", "freight.docks", find={"_id": dock}, to=f"g{group}")
    client.freight.docks.insert_many({"_id": dock, "booked": 0} for dock in DOCKS)


def failures_in_a_crowd(cluster, write, **options):
    """Repeats `write` beside the transactions, and gives what `run` wants."""
    place_docks(cluster.client())
    client, end, codes = cluster.client(maxPoolSize=POOL, **options), time.monotonic() + SECONDS, []
    docks, pauses = client.freight.docks, itertools.cycle([0.002, 0.002, 0.03])

    def book(dock, session):
        booked = docks.find_one({"_id": dock}, session=session)["booked"]
        time.sleep(next(pauses))
        docks.update_one({"_id": dock}, {"$set": {"booked": booked + 1}}, session=session)

    def work(worker):
        while time.monotonic() < end:
            if worker < TRANSACTIONS:
                with client.start_session() as session:
                    session.with_transaction(lambda session: book(DOCKS[worker % len(DOCKS)], session))
                continue
            try:
                write(docks)
                codes.append(0)
            except OperationFailure as error:
                codes.append(error.code)

    with ThreadPoolExecutor(TRANSACTIONS + WRITERS) as threads:
        list(threads.map(work, range(TRANSACTIONS + WRITERS)))
    return any(codes), f"{sum(map(bool, codes))} of {len(codes)} plain writes failed, with the codes {set(codes) - {0}}"
