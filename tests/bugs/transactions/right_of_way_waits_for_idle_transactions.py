"""Updates of unrelated documents wait for idle transactions, behind one sorted write that has been given the right of way.

Twelve open transactions each hold one of a queue's first jobs, and one commits every 4 s, sending its job to the back. A sorted
`findAndModify` waits for each in turn, and loses each. An update of a job that none of them wants should not wait at all.

Cause: after three losses the write asks that the collection's later writers wait for it (crates/router/src/write/starvation.rs), for twice
as long as a try has taken. That counts the time for which it waited for a lock, so they wait for those transactions too.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run, shard_by_range

HOLDERS, HOLD_S = 12, 4
LIMIT_S = 2.5


def commit_in_turn(sessions):
    for session in sessions:
        time.sleep(HOLD_S)
        session.commit_transaction()


def finding():
    with Cluster(groups=2) as cluster, ThreadPoolExecutor(2) as threads:
        client = cluster.client()
        shard_by_range(client, "freight.jobs", "_id", 15)
        jobs = client.freight.jobs
        jobs.insert_many({"_id": id, "priority": id, "open": True} for id in range(30))
        sessions = [client.start_session() for _ in range(HOLDERS)]
        for id, session in enumerate(sessions):
            session.start_transaction()
            jobs.update_one({"_id": id}, {"$inc": {"priority": 100}}, session=session)
        committing = threads.submit(commit_in_turn, sessions)
        taking = threads.submit(
            jobs.find_one_and_update, {"open": True}, {"$set": {"open": False}}, sort=[("priority", 1)]
        )
        longest_s = 0
        while not committing.done():
            began = time.monotonic()
            jobs.update_one({"_id": 14}, {"$inc": {"beats": 1}})
            longest_s = max(longest_s, time.monotonic() - began)
            time.sleep(0.1)
        committing.result()
        taken = taking.result()
        return longest_s > LIMIT_S, f"an update of another document waited {longest_s:.1f} s at most, and job {taken['_id']} was taken"


run(finding)
