"""A write outside a transaction that has waited for a lock sees a later commit and misses an earlier, acknowledged one. No fault is needed.

A queue has a ready job, A, which a transaction is taking. A worker's `findOneAndUpdate({state: "ready"})` waits for A. A transaction
across two groups adds the ready job B, and is acknowledged. Only then does the first commit. The worker is told that no job is ready,
though at every moment one was: first A, then both, then B. With `upsert` it would insert, and with a sort take the wrong document.

An ordered batch shows the same: its first update matches only what the later commit made of A, and its second, of B by `_id`, matches
nothing and is acknowledged, though B was acknowledged before that commit was sent. One by one, the second would find B.

Breaks P21 (an ordered batch does what its writes would one by one), and the single write's answer is true of no moment (P13, P32).

Cause: `run_alone` in crates/shard/src/serve/write.rs fixes `prepared_by` at the request's arrival (`progress.arrival_time`), and keeps
it through every wait and for every later statement, but reads the latest versions (`snapshot: Timestamp::MAX`). So it sees all that was
decided since, and passes over a transaction that was prepared since, even once that has been acknowledged. Its decision is a rider, which
its router holds back for up to 20 ms (runtime/riders.rs), or for seconds if that router dies. CONTROL=1 keeps B's transaction in one group.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo
from pymongo import UpdateOne

from _cluster import Cluster, run

ROUNDS = 20


def take_a_job(jobs):
    return jobs.find_one_and_update({"state": "ready"}, {"$set": {"state": "mine"}}) is None


def stamp_both(jobs):
    """The first write waits for A, and keeps what it found there."""
    writes = [UpdateOne({"_id": "A"}, [{"$set": {"saw": "$state"}}]), UpdateOne({"_id": "B"}, {"$set": {"saw": "it"}})]
    return jobs.bulk_write(writes, ordered=True).matched_count == 1 and jobs.find_one({"_id": "A"})["saw"] == "taken"


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, ThreadPoolExecutor(1) as pool:
        producer, rival, worker = (pymongo.MongoClient("127.0.0.1", cluster.port + router) for router in (0, 1, 1))
        producer.admin.command("balancerStop")
        for name, group in (("jobs", "g0"), ("orders", "g0" if os.environ.get("CONTROL") else "g1")):
            producer.freight.create_collection(name)
            producer.admin.command("moveCollection", f"freight.{name}", toShard=group)

        def misses(write):
            producer.freight.jobs.delete_many({})
            producer.freight.jobs.insert_one({"_id": "A", "state": "ready"})
            with rival.start_session() as taking, producer.start_session() as adding:
                taking.start_transaction()
                rival.freight.jobs.update_one({"_id": "A"}, {"$set": {"state": "taken"}}, session=taking)
                waiting = pool.submit(write, worker.freight.jobs)
                time.sleep(0.1)
                with adding.start_transaction():
                    producer.freight.jobs.insert_one({"_id": "B", "state": "ready"}, session=adding)
                    producer.freight.orders.insert_one({}, session=adding)
                taking.commit_transaction()
            return waiting.result()

        alone, in_batch = (sum(misses(write) for _ in range(ROUNDS)) for write in (take_a_job, stamp_both))
    return alone + in_batch > 0, \
        f"of {ROUNDS} each, {alone} findOneAndUpdates found no job in a queue that was never empty, and {in_batch} ordered batches saw the later commit and not the earlier"


run(finding)
