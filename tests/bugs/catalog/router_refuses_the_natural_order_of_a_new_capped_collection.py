"""A router goes on refusing `sort({$natural: -1})` on a capped collection, if the name once had an ordinary one. No fault is needed.

A log is an ordinary collection, which both routers have read. Through one, it is dropped and made again as a capped collection.
A poll for its newest line, `find().sort({$natural: -1}).limit(1)`, then fails with 238 through the other router, however often it is sent,
until some other request for the collection happens to pass through that router.

Promises broken: P25 and P92 (docs/reference/guarantees.md, docs/reference/compatibility.md): any router's read sees what was acknowledged before it, and a capped
collection is read in its order of insertion.

Cause: by the stale route, `Binding::in_natural_order` (crates/catalog/src/binding.rs) leaves the sort as it is, and `Scan::new`
(crates/router/src/read/scan/open.rs) refuses to parse it. No group is asked, so none says that the route is stale, and nothing refreshes it."""
import time

from pymongo import MongoClient
from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _reshape import IS_CONTROL

POLLS = 10


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        near, far = (MongoClient("127.0.0.1", cluster.port + router).freight for router in range(2))
        near.log.insert_one({"_id": 0})
        if not IS_CONTROL:
            assert far.log.find_one()
        near.log.drop()
        near.create_collection("log", capped=True, size=1 << 20).insert_many([{"_id": 2}, {"_id": 1}])
        answers = []
        for _ in range(POLLS):
            try:
                answers.append(far.log.find_one(sort=[("$natural", -1)]))
            except OperationFailure as error:
                answers.append(f"error {error.code}")
            time.sleep(0.2)
        right = answers.count({"_id": 1})
        return right < POLLS, f"{right} of {POLLS} polls gave the capped collection's newest line; the last gave {answers[-1]}"


run(finding)
