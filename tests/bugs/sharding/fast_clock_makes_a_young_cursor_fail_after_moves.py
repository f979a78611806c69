"""One router's fast clock fails a cursor that is seconds old, if its collection has had over 256 moves since it was opened.

A cursor is open while a small range is moved 270 times. A router then starts with its clock three days ahead, and the range is moved three more times.
The cursor, on a router whose clock is right, fails with `QueryPlanKilled`, which blames a full record of moves. That record holds about 20 KiB of its 1 MiB.

Promise broken: P63, that a move fails no cursor, and that cursors outlive about 10,000 moves; the promises hold "however far clocks disagree" (docs/reference/guarantees.md).
Versions and the history of changes are both aged by monotonic clocks, so that a jump expires nothing. The record of moves is not. 0.3.0 has it too.

Cause: `forget_past`, in crates/catalog/src/moves.rs, drops the moves that are 48 hours old by cluster time, and that follows the fastest clock.

CONTROL=1 restarts the router with a clock that is right."""
import os
import time

from pymongo import MongoClient
from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _fast_clocks import restart_ahead

DOCUMENTS = 3000


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = MongoClient("127.0.0.1", cluster.port)
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "shop.orders", key={"k": 1})
        client.admin.command("split", "shop.orders", middle={"k": DOCUMENTS - 10})
        client.shop.orders.insert_many({"k": k, "pad": "x" * 3000} for k in range(DOCUMENTS))
        cursor = client.shop.orders.find(batch_size=2)
        next(cursor)

        def move(times):
            for turn in range(times):
                client.admin.command("moveChunk", "shop.orders", find={"k": DOCUMENTS}, to=f"g{turn % 2}")

        move(270)
        restart_ahead(cluster, cluster.routers()[1], {"FAKETIME": "+0" if os.environ.get("CONTROL") else "+3d"})
        time.sleep(2)
        move(3)
        try:
            read = 1 + len(list(cursor))
        except OperationFailure as error:
            return True, f"the cursor failed with {error.code}: {error.details['errmsg']}"
        return read != DOCUMENTS, f"the cursor gave {read} of {DOCUMENTS} documents"


run(finding)
