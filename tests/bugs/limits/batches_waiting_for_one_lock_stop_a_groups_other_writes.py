"""Bulk writes that wait for one locked document stop every request of over 1 KiB in their group, even the lock holder's own.

A transaction holds one document. Eighty clients each send an ordinary bulk write of 4 MB, whose second statement needs that document. They wait, as they should.
But now an insert of 2 KB into another database gets no answer, and nor does the holder's next statement, so the lock cannot be released. After 30 s they fail with
error 462. No fault is needed. Before parked requests were bounded by their bytes, both were answered at once.

Promises broken: "Requests for those documents wait, and no others do" (docs/reference/guarantees.md), and docs/reference/limits.md, by which those that wait for a lock get only half of the 256 MiB.

Cause: `finish` in crates/shard/src/schedule/task.rs holds a request to that half only if none of its statements has run. So batches fill all of `PARKED_BYTES_MAX`,
and `reason_to_shed` (admission/mod.rs) then refuses every request of over 1 KiB, whether or not it would wait, and whether or not its transaction holds the lock.

With CONTROL=1 the locked document comes first in each batch."""
import os
import threading
import time

import pymongo
from pymongo import UpdateOne
from pymongo.errors import PyMongoError

from _cluster import Cluster, run
from _stress import CONTROL

BATCHES, IMAGE, NOTE, PATIENCE_S = 80, os.urandom(1_000_000), "x" * 2000, int(os.environ.get("PATIENCE_S", 10))


def load(manifests, number):
    first = [UpdateOne({"_id": f"load {number}"}, {"$set": {"begun": True}}, upsert=True), UpdateOne({"_id": "summary"}, {"$set": {"last": number}})]
    images = [UpdateOne({"_id": f"{number}.{page}"}, {"$set": {"image": IMAGE}}, upsert=True) for page in range(4)]
    try:
        manifests.bulk_write((first[::-1] if CONTROL else first) + images)
    except PyMongoError:
        pass


def outcome(write):
    began = time.monotonic()
    try:
        with pymongo.timeout(PATIENCE_S):
            write()
        return False, f"took {time.monotonic() - began:.2f} s"
    except PyMongoError as error:
        return True, f"failed after {time.monotonic() - began:.0f} s ({getattr(error, 'code', None) or type(error).__name__})"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        manifests, notes = client.freight.manifests, client.other.notes
        manifests.insert_one({"_id": "summary"})
        notes.insert_one({"text": NOTE})
        holder = client.start_session()
        holder.start_transaction()
        manifests.update_one({"_id": "summary"}, {"$set": {"checked": True}}, session=holder)
        for number in range(BATCHES):
            threading.Thread(target=load, args=(manifests, number), daemon=True).start()
            time.sleep(0.03)
        time.sleep(3)
        _, small = outcome(lambda: notes.insert_one({}))
        is_stopped, other = outcome(lambda: notes.insert_one({"text": NOTE}))
        is_stuck, own = outcome(lambda: manifests.insert_one({"text": NOTE}, session=holder))
        return is_stopped or is_stuck, f"in another database an empty insert {small} and one of 2 KB {other}; the lock holder's own {own}"


run(finding)
