"""A sorted `findAndModify` does not return while long transactions take each document that it finds.

Each transaction holds the first job of a queue for half a second and sends it to the back, and the next has its own job by then.

Cause: the write is given the right of way only while it is not queued for a lock (crates/router/src/write/losses.rs), or the whole
collection would wait for the lock's holder. So the next transaction can always get ahead of it.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo

from _cluster import Cluster, run, shard_by_range

JOBS, HOLD_S = 30, 0.5
LIMIT_S = 25


def finding():
    with Cluster(groups=2) as cluster, ThreadPoolExecutor(1) as threads:
        client = cluster.client()
        shard_by_range(client, "freight.jobs", "_id", JOBS // 2)
        jobs = client.freight.jobs
        jobs.insert_many({"_id": id, "priority": id} for id in range(JOBS))

        def hold(turn):
            session = client.start_session()
            session.start_transaction()
            jobs.update_one({"_id": turn % JOBS}, {"$inc": {"priority": JOBS}}, session=session)
            return session

        held, turn = hold(0), 0
        taking = threads.submit(
            jobs.find_one_and_update, {}, {"$set": {"taken": True}}, sort=[("priority", 1)], maxTimeMS=LIMIT_S * 1000
        )
        while not taking.done():
            time.sleep(HOLD_S)
            turn += 1
            held, ending = hold(turn), held
            ending.commit_transaction()
        starved = isinstance(taking.exception(), pymongo.errors.ExecutionTimeout)
        return starved, f"no answer in {LIMIT_S} s" if starved else f"it took job {taking.result()['_id']}"


run(finding)
