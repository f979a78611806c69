"""An upsert that sorts a full capped collection by age never ends while others insert. It keeps searching the collection meanwhile.

A worker claims the oldest job, by a field with no index. The collection has 30,000, and one client adds more. CONTROL=1 claims the newest instead.

Promise broken: P21 (a write outside a transaction gains priority after 5 s, if others keep taking its documents).

Cause: `upsert`, in crates/shard/src/serve/capped.rs, sweeps a slice at a time. The best match has been evicted by the sweep's end, so it begins
again, with no limit and no priority."""
import itertools
import os
import threading
import time

from pymongo.errors import ExecutionTimeout

from _cluster import Cluster, run

JOBS = 30_000


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        jobs = cluster.client().freight.create_collection("jobs", capped=True, size=1 << 30, max=JOBS)
        jobs.insert_many([{"number": number} for number in range(JOBS)])
        done = threading.Event()

        def produce():
            for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count(JOBS)):
                jobs.insert_one({"number": number})

        producer, began = threading.Thread(target=produce), time.monotonic()
        producer.start()
        try:
            order = [("number", -1 if os.environ.get("CONTROL") == "1" else 1)]
            jobs.find_one_and_update({"worker": None}, {"$set": {"worker": 1}}, sort=order, upsert=True, maxTimeMS=15_000)
            return False, f"the upsert took {time.monotonic() - began:.1f} s"
        except ExecutionTimeout:
            return True, "the upsert had not ended after 15 s"
        finally:
            done.set()
            producer.join()


run(finding)
