"""One change stream with `updateLookup` and a costly `$match` stops its router from answering anyone, for over ten seconds.

The filter is within the limit on work for each event, and one `updateMany` has made 256 of them. Without the lookup (CONTROL=1),
the same stream gives way after each event.

Promises broken: P99 (a slow stream holds up nothing) and P132.

Cause: `LookedUp::fetch`, in crates/router/src/read/watch/lookup/mod.rs, runs `is_dropped` on up to 256 later events as it draws
from one iterator. Each test has a whole budget of work, and nothing pauses between them."""
import os
import threading
import time

import pymongo

from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        freight, other = (pymongo.MongoClient("127.0.0.1", cluster.port).freight for _ in range(2))
        other.orders.insert_many([{"_id": number} for number in range(256)])
        with freight.orders.watch() as stream:
            token = stream.resume_token
        freight.orders.update_many({}, {"$set": {"units": 100_000}})
        units = {"$range": [0, "$updateDescription.updatedFields.units"]}
        total = {"$reduce": {"input": units, "initialValue": 0, "in": {"$add": ["$$value", "$$this"]}}}
        pipeline = [{"$match": {"$or": [{"documentKey._id": 0}, {"$expr": {"$lt": [total, 0]}}]}}]
        lookup, events = None if os.environ.get("CONTROL") == "1" else "updateLookup", []

        def follow():
            events.append(freight.orders.watch(pipeline, full_document=lookup, resume_after=token, batch_size=1).next())

        follower, longest = threading.Thread(target=follow), 0
        follower.start()
        while follower.is_alive():
            began = time.monotonic()
            other.orders.find_one({"_id": 0})
            longest = max(longest, time.monotonic() - began)
        assert events
        return longest > 3, f"another client's read by _id waited up to {longest:.1f} s"


run(finding)
