"""`updateLookup` gives `null`, as if it had been deleted, for a document that has been there all along and has no twin.

An order is updated. Then, as is usual before sharding, every order is given the new key's field, and the collection is sharded. A stream that is
a little behind gets the first update with no document, so one that filters by `fullDocument` misses the update. With CONTROL=1 it has the field from the start.

Promise broken: P100 (docs/develop/change-streams.md): the lookup "adds the document as it is at some moment after the update". Release 0.3.0 gave it.

Cause: `look_up`, in crates/router/src/read/watch/lookup/single.rs, completes the event's key from the document as it was at the event. Until the
collection was sharded, that field could change by a plain update, and the completed key then matches nothing, though the `_id` has one match."""
import os

from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        orders = client.freight.orders
        orders.insert_one({"_id": 1, **({"region": "eu"} if os.environ.get("CONTROL") == "1" else {})})
        with orders.watch() as stream:
            token = stream.resume_token
        orders.update_one({"_id": 1}, {"$set": {"paid": True}})
        orders.update_many({}, {"$set": {"region": "eu"}})
        orders.create_index("region")
        client.admin.command("shardCollection", orders.full_name, key={"region": 1})
        with orders.watch(resume_after=token, full_document="updateLookup") as stream:
            found = stream.next()["fullDocument"]
        return found != orders.find_one(), f"the lookup gave {found}, and the only order is {orders.find_one()}"


run(finding)
