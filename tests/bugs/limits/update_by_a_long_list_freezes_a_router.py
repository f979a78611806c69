"""One `updateOne` with a long list in its filter holds a router's thread for seconds. No fault is needed.

A collection of a hundred small documents is sharded over two groups. The filter is `{seal: {$nin: [...]}}`, with 500,000 ObjectIds, in 10 MB.
It passes the limit on work. Meanwhile other clients of that router wait for seconds for a `ping`, nearly all of it processor time.
The same update of an unsharded collection holds them up far less.

Promise broken: P132 (docs/reference/limits.md), that a costly command holds up a router's other clients for one step, of up to 0.25 s.

Cause: the router parses the filter, and so sorts the list, again and again with no pause, each time on a new budget: in `WriteOp::path` and `receipt_home`
(crates/router/src/write/op.rs), by `Route::pinned_owner`, `excludes_every_key` and `receipt_home`; and then in `Scan::open`, by `targets_at` and `split_list`."""
import contextlib
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import bson
import pymongo
from bson.raw_bson import RawBSONDocument

from _cluster import Cluster, run

BYSTANDERS, STEP_S_MAX = 16, 1.2


def processor_s(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def finding():
    draw, done = random.Random(1).randbytes, threading.Event()
    filter = RawBSONDocument(bson.encode({"seal": {"$nin": [bson.ObjectId(draw(12)) for _ in range(500_000)]}}))
    # On a busy machine the list may also depose a primary, which is another matter.
    with Cluster(groups=2, cache_mib=64, election_timeout_ms=4000) as cluster:
        client, router = pymongo.MongoClient("127.0.0.1", cluster.port), cluster.routers()[0]["pid"]
        if os.environ.get("CONTROL") != "1":
            client.admin.command("shardCollection", "freight.pallets", key={"_id": "hashed"})
        client.freight.pallets.insert_many({"_id": id} for id in range(100))

        def longest_ping():
            """The router's processor time meanwhile, so that a busy machine does not count; and the wait."""
            other, longest = pymongo.MongoClient("127.0.0.1", cluster.port), (0, 0)
            while not done.wait(0.03):
                used, began = processor_s(router), time.monotonic()
                other.admin.command("ping")
                longest = max(longest, (processor_s(router) - used, time.monotonic() - began))
            return longest

        with ThreadPoolExecutor(BYSTANDERS) as pool:
            pings = [pool.submit(longest_ping) for _ in range(BYSTANDERS)]
            time.sleep(1)
            with contextlib.suppress(pymongo.errors.PyMongoError):
                client.freight.pallets.update_one(filter, {"$inc": {"checks": 1}})
            done.set()
        used, waited = max(ping.result() for ping in pings)
    return used > STEP_S_MAX, f"another client's ping waited {waited:.1f} s, while the router worked for {used:.1f} s"


run(finding)
