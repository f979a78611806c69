"""An `updateMany` or `deleteMany` succeeds, yet misses a document that matched throughout, if another client changes that document's shard
key and the router has not yet heard that the collection is sharded. docs/reference/guarantees.md promises that it writes each exactly once.

Cause: the group accepts the router's old route while it still owns everything, and names each match by its `_id` and shard key. A statement
for a document that has since changed its key matches nothing. `ManyWrite::follows` in crates/router/src/write/many.rs would have sought it
again, but asked the old route whether there is a shard key."""
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo

from _cluster import Cluster, run

DOCUMENTS = 10


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster:
        sharder, writer = (pymongo.MongoClient("127.0.0.1", cluster.port + router) for router in range(2))
        pool = ThreadPoolExecutor()
        writes = {
            "updateMany": lambda pallets: pallets.update_many({"lot": 1}, {"$inc": {"checks": 1}}).matched_count,
            "deleteMany": lambda pallets: pallets.delete_many({"lot": 1}).deleted_count,
        }
        written = {}
        for name, write in writes.items():
            writer.freight[name].insert_many({"_id": id, "lot": 1, "site": id} for id in range(DOCUMENTS))
            sharder.admin.command("shardCollection", f"freight.{name}", key={"site": "hashed"})
            with sharder.start_session() as session, session.start_transaction():
                sharder.freight[name].update_one({"_id": 5, "site": 5}, {"$set": {"site": 500}}, session=session)
                writing = pool.submit(write, writer.freight[name])
                time.sleep(0.5)  # It has found all ten, and waits for this one.
            written[name] = writing.result()
        return set(written.values()) != {DOCUMENTS}, f"of {DOCUMENTS} documents that matched throughout, these were written: {written}"


run(finding)
