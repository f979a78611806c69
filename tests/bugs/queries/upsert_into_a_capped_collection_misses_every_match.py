"""An upsert into a large capped collection inserts a document, although some document matched its filter at every moment. No fault is needed.

A log has 60,000 entries, and one is marked `current`. A client keeps passing that mark between the oldest and the newest, always setting the new
one before it clears the old. Another sends `updateOne({current: true}, {$inc: {seen: 1}}, {upsert: true})`. Now and then that matches nothing, and
inserts a further `current` entry. Without `upsert` it always matches. In the control the collection is not capped, and the upsert always matches too.
MongoDB promises no one time for such a search, so this rests on Waybill's own words.

Promise broken: P13 (docs/reference/guarantees.md), that every read has one time. No moment explains the upsert's answer.

Cause: `sweep_for` in crates/shard/src/serve/capped.rs searches a slice at a time, each at the latest versions, and never looks back. It meets
what is inserted meanwhile, but not a document that an update makes match after the sweep has passed it."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run

ENTRIES, UPSERTS, SECONDS = 60_000, 200, 20
OPTIONS = {} if os.environ.get("CONTROL") == "1" else {"capped": True, "size": 1 << 28}


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster, ThreadPoolExecutor() as pool:
        log, done = cluster.client().freight.create_collection("log", **OPTIONS), threading.Event()
        log.insert_many({"_id": number, "current": number == 0} for number in range(ENTRIES))

        def pass_the_mark():
            old, new = 0, ENTRIES - 1
            while not done.wait(0.005):
                log.update_one({"_id": new}, {"$set": {"current": True}})
                log.update_one({"_id": old}, {"$set": {"current": False}})
                old, new = new, old

        passing, deadline, sent, inserted = pool.submit(pass_the_mark), time.monotonic() + SECONDS, 0, None
        try:
            while not inserted and sent < UPSERTS and time.monotonic() < deadline:
                inserted = log.update_one({"current": True}, {"$inc": {"seen": 1}}, upsert=True).upserted_id
                sent += 1
        finally:
            done.set()
        passing.result()
        if inserted:
            return True, f"upsert {sent} inserted a document, though one matched at every moment"
        return False, f"each of {sent} upserts found a match"


run(finding)
