"""On a router that is short of memory, a filtered stream with a short wait gives empty batches for ever, with no error.

A transaction has one large event that the filter wants, and then 20,000 that it drops. With CONTROL=1 the wait is 5 s, and not 5 ms.

Promise broken: P94 (streams give each change), and docs/develop/change-streams.md: "When its memory is short, streams wait for it".

Cause: the large event is held until its transaction's end. `EventSource::fill` ends the batch on time before that, and `ChangeStream::shed`, in
crates/router/src/read/watch/stream.rs, rewinds to the held event. So every batch begins at the same place."""
import os
import time

import pymongo

from _cluster import Cluster, poll, run


def finding():
    with Cluster(groups=1, cache_mib=64, query_memory_mib=16) as cluster:
        client = pymongo.MongoClient("127.0.0.1", cluster.port)
        scans = client.freight.create_collection("scans")
        with scans.watch() as stream:
            token = stream.resume_token
        others = [{"_id": number} for number in range(20_000)]
        with client.start_session() as session:
            session.with_transaction(lambda _: scans.insert_many([{"_id": -1, "image": "x" * 12_000_000}, *others], session=session))
        began, wait_ms = time.monotonic(), 5000 if os.environ.get("CONTROL") == "1" else 5
        with scans.watch([{"$match": {"documentKey._id": -1}}], resume_after=token, max_await_time_ms=wait_ms) as stream:
            event = poll(stream.try_next, 15, every_s=0)
        return not event, f"the stream gave {'its' if event else 'no'} event in {time.monotonic() - began:.1f} s"


run(finding)
