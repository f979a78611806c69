"""A stream with a selective `$match` can never be resumed by a client with a time limit, once it is some way behind. No fault is needed.

A consumer follows only the inserts of a busy collection, with `updateLookup`, as many frameworks set it. While it is away, the collection takes
200,000 updates: three seconds of the customer's peak. Then `watch(resume_after=...)` does not answer until it has passed them all, looking each one up
though its filter drops it. That outlasts `timeoutMS`, so it fails (50). No later token has been given, so each further try begins at the same place.
With `batchSize: 0` the `getMore` does the same, ignoring `maxAwaitTimeMS`. MongoDB 8.3 passes such updates about eighteen times as fast, as Waybill does with no lookups.

Promise broken: P96 and P99 (docs/develop/change-streams.md), that a token works, and that a stream which is behind catches up; and P85, for `maxAwaitTimeMS`.

Cause: `EventSource::fill` in crates/router/src/read/watch/source.rs heeds its deadline only if it has found no events, and so `ChangeStream::next` goes on for as
long as there are events to drop. `ChangeStream::step` looks up each update before any filter is tried."""
import os

from pymongo.errors import PyMongoError

from _cluster import Cluster, run

DOCUMENTS, ROUNDS, TRIES = 20_000, 10, 5
OPTIONS = {"pipeline": [{"$match": {"operationType": "insert"}}], "max_await_time_ms": 100}
if os.environ.get("CONTROL") != "1":
    OPTIONS["full_document"] = "updateLookup"


def finding():
    with Cluster(groups=1) as cluster:
        pallets = cluster.client().freight.pallets
        pallets.insert_many({"_id": id} for id in range(DOCUMENTS))
        with pallets.watch(**OPTIONS) as stream:
            token = stream.resume_token
        for _ in range(ROUNDS):
            pallets.update_many({}, {"$inc": {"scans": 1}})
        pallets.insert_one({"_id": "new"})
        limited, in_vain = cluster.client(timeoutMS=3000).freight.pallets, 0
        while in_vain < TRIES:
            before = token
            try:
                with limited.watch(resume_after=token, **OPTIONS) as stream:
                    while stream.try_next() is None:
                        token = stream.resume_token
                    return False, "the stream gave the insert"
            except PyMongoError as error:
                if not error.timeout:
                    raise
                in_vain += token == before
    return True, f"{TRIES} tries to resume timed out after 3 s each, and none gave a later token"


run(finding)
