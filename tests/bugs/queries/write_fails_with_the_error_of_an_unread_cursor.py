"""A transaction takes the first document of a cursor, and updates it. The update fails with "can't $divide by zero", and the transaction aborts.

The error is that of the cursor's projection, for a document 4,000 places on that the client never asks for. It has no label, so nothing
reruns, and it blames a `$set` that divides nothing. Before 9bb76267 the transaction committed, as it does in MongoDB 8.3.

Promise broken: P84. docs/reference/compatibility.md says that a write first reads the rest of each cursor, but not that it fails in that cursor's place.

Cause: `read_cursors_to_end` in crates/router/src/read/cursor.rs passes on any error of `read_to_end`. An error of evaluation could be kept in
the cursor, for the `getMore` that reaches it."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

EMPTY = -1 if os.environ.get("CONTROL") == "1" else 4000


def finding():
    with Cluster(groups=1) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        pallets.insert_many({"_id": n, "crates": int(n != EMPTY)} for n in range(5000))
        with client.start_session() as session:
            session.start_transaction()
            cursor = pallets.find({}, {"share": {"$divide": [1, "$crates"]}}, session=session)
            first = next(cursor)
            try:
                pallets.update_one({"_id": first["_id"]}, {"$set": {"taken": True}}, session=session)
            except OperationFailure as error:
                assert error.code == 2, error
                return True, f"a plain $set failed with {error.details['errmsg']!r}"
            session.commit_transaction()
        return False, "the transaction committed"


run(finding)
