"""A collection used as a queue, from which many workers each take the first job."""

from concurrent.futures import ThreadPoolExecutor

from pymongo import MongoClient

WORKERS, JOBS = 200, 1200


def test_workers_take_each_job_once_in_order_and_meet_no_conflict(uri, sharded):
    sharded.create_index([("state", 1), ("due", 1)])
    sharded.insert_many({"_id": key, "state": "new", "due": key} for key in range(JOBS))
    with MongoClient(uri, maxPoolSize=WORKERS) as client, ThreadPoolExecutor(WORKERS) as pool:
        jobs = client[sharded.database.name][sharded.name]

        def work(_):
            taken = []
            while job := jobs.find_one_and_update({"state": "new"}, {"$set": {"state": "taken"}}, sort=[("due", 1)]):
                taken.append(job["_id"])
            return taken

        shares = list(pool.map(work, range(WORKERS)))
    assert all(share == sorted(share) for share in shares)
    assert sorted(key for share in shares for key in share) == list(range(JOBS))
