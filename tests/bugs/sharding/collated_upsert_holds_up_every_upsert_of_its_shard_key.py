"""In a collated collection, an open transaction's upsert holds up every inserting upsert with the same shard key, though of another `_id`.

The collection is sharded by tenant. One transaction upserts order 1 of a tenant. Another transaction's upsert of order 2 gets a write conflict, and a plain
upsert of order 3 waits until the first ends, which may be at its limit of 60 s. No two of the filters can match one document. CONTROL=1 has no collation.

Promises broken: P84 and P78 (as in MongoDB, writes conflict only over a document or a unique key). Release 0.3.0 ran all three at once.

Cause: `turns`, in crates/router/src/write/upsert_races.rs, names a lock by the shard key alone, whatever else the filter gives, and it is held until the commit."""
import os

import pymongo
from pymongo.errors import PyMongoError

from _cluster import Cluster, run


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        options = {} if os.environ.get("CONTROL") == "1" else {"collation": {"locale": "en", "strength": 2}}
        orders = client.freight.create_collection("orders", **options)
        client.admin.command("shardCollection", orders.full_name, key={"tenant": "hashed"}, collation={"locale": "simple"})

        def upsert(number, session=None):
            try:
                with pymongo.timeout(5):
                    orders.update_one({"tenant": "acme", "_id": number}, {"$set": {"paid": True}}, upsert=True, session=session)
                return "done"
            except PyMongoError as error:
                return "a timeout" if error.timeout else f"error {error.code}"

        with client.start_session() as first, client.start_session() as second:
            first.start_transaction()
            assert upsert(1, first) == "done"
            second.start_transaction()
            answers = [upsert(2, second)]
            second.abort_transaction()
            answers.append(upsert(3))
        return answers != ["done", "done"], f"upserts of other orders: {answers[0]} in a transaction, and {answers[1]} outside one"


run(finding)
