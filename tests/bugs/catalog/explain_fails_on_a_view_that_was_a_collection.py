"""A router's first `explain` of a view fails, if it last knew the name as a collection's. No fault is needed.

Both routers have read a collection. Through one, it is dropped, and a view takes its name. Through the other, `find().explain()` is refused with 166,
"is a view, not a collection". A `find` would have been answered, and so is a second `explain`.

Promise broken: P25 (docs/reference/guarantees.md), that any router sees what was acknowledged before the request began.

Cause: `Operation::explained` asks whether the name is a view's only of the cached route, and does not start again once a group has called that stale."""
from pymongo import MongoClient
from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _reshape import IS_CONTROL


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        near, far = (MongoClient("127.0.0.1", cluster.port + router).freight for router in range(2))
        near.pallets.insert_one({"_id": 1})
        near.late.insert_one({"_id": 1})
        if not IS_CONTROL:
            assert far.late.find_one()
        near.late.drop()
        near.command("create", "late", viewOn="pallets", pipeline=[])
        try:
            far.late.find().explain()
        except OperationFailure as error:
            return True, f"explaining a query of the new view failed with {error.code}"
        return False, "a query of the new view was explained"


run(finding)
