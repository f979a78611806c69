"""A transaction that takes the first results of a long pipeline, and then writes to a collection which that pipeline does not read, never commits.

It looks for the first shipment with a truck that can carry it, by a `$lookup`, and inserts a booking while the cursor is still open. In MongoDB and in 0.3.0 that takes a
few milliseconds. Now the insert first runs the join for all 20,000 shipments. With no time limit it fails after a minute with 251. This script gives the transaction ten seconds.

Promise broken: a program that follows the manual of 0.3.0 keeps working unless CHANGELOG.md names the break, and it names none. Only docs/reference/compatibility.md now says to
give a long cursor a limit. P84 too: MongoDB commits.

Cause: 9bb76267. `Results::has_more_to_read` in crates/router/src/read/results.rs is true for every running pipeline, since "a pipeline may join any collection", though
`start_pipeline` knows which ones it does. So `read_cursors_to_end` finishes it before a write that could not change its results.

CONTROL=1 closes the cursor before the insert."""
import os
import time

import pymongo

from _cluster import Cluster, run

FITTING = [{"$match": {"$expr": {"$gte": ["$kg", "$$kg"]}}}, {"$sort": {"kg": 1}}, {"$limit": 1}]


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        freight = client.freight
        freight.shipments.insert_many({"kg": n} for n in range(20_000))
        freight.trucks.insert_many({"kg": n} for n in range(5000))
        freight.create_collection("bookings")
        join = {"from": "trucks", "let": {"kg": "$kg"}, "pipeline": FITTING, "as": "trucks"}
        began = time.monotonic()
        try:
            with pymongo.timeout(10), client.start_session() as session, session.start_transaction():
                with freight.shipments.aggregate([{"$lookup": join}], batchSize=5, session=session) as cursor:
                    shipment = next(it for it in cursor if it["trucks"])
                    if os.environ.get("CONTROL") == "1":
                        cursor.close()
                    freight.bookings.insert_one({"shipment": shipment["_id"]}, session=session)
        except pymongo.errors.PyMongoError as error:
            return True, f"the transaction failed after {time.monotonic() - began:.0f} s: {str(error)[:100]}"
        return False, f"the transaction committed in {time.monotonic() - began:.2f} s"


run(finding)
