"""A sorted `findAndModify` does not return while long transactions take each document that it finds.

Each transaction holds the first job of a queue for half a second and sends it to the back, and the next has its own job by then.
So the write can lock a job only if one transaction is aborted. That must be the one whose job it takes, and it must be told to run again.

Cause: the write is given the right of way only while it is not queued for a lock (crates/router/src/write/starvation.rs), or the whole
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

        held, turn, aborted = hold(0), 0, []
        taking = threads.submit(
            jobs.find_one_and_update, {}, {"$set": {"taken": True}}, sort=[("priority", 1)], maxTimeMS=LIMIT_S * 1000
        )
        is_last = False
        while not is_last:
            is_last = taking.done()
            time.sleep(HOLD_S)
            turn += 1
            held, ending = hold(turn), held
            try:
                ending.commit_transaction()
            except pymongo.errors.OperationFailure as error:
                assert error.has_error_label("TransientTransactionError"), error
                aborted.append((turn - 1) % JOBS)
        starved = isinstance(taking.exception(), pymongo.errors.ExecutionTimeout)
        if starved:
            return True, f"no answer in {LIMIT_S} s"
        taken = taking.result()["_id"]
        return aborted != [taken], f"it took job {taken}, and the transactions of jobs {aborted} were aborted"


run(finding)
