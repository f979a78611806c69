"""A collection holds two documents with one `_id` and different shard keys, as plain inserts allow. A copy of it with `$out` then fails
with a duplicate key, as do the plain inserts of an import (which this script does not run). A change of shard key fails likewise if it
would take one to the other's group, so whether it does depends on where ranges live.

Nothing is lost, and sharded MongoDB refuses the same. But the last is against "Moving a range changes no answer" in docs/guarantees.md.

Cause: only a move and a restore may give a group a second document with an `_id` (crates/shard/src/statement.rs `insert`)."""
from pymongo.errors import DuplicateKeyError, OperationFailure

from _cluster import Cluster, run, shard_by_range


def is_refused(action):
    try:
        action()
    except OperationFailure as error:
        if error.code != 11000:
            raise
        return True
    return False


def finding():
    with Cluster(groups=3, cache_mib=128) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        shard_by_range(client, "freight.pallets", "warehouse", 1)
        client.admin.command("split", "freight.pallets", middle={"warehouse": 2})
        pallets.insert_one({"_id": 0, "warehouse": 0})
        try:
            pallets.insert_one({"_id": 0, "warehouse": 1})
        except DuplicateKeyError:
            return False, "a second document with the same _id was refused"

        def rehouse():
            pallets.update_one({"_id": 0, "warehouse": 0}, {"$set": {"warehouse": 2}})

        refused = {"$out": is_refused(lambda: pallets.aggregate([{"$out": "copy"}])), "a new shard key": is_refused(rehouse)}
        client.admin.command("moveChunk", "freight.pallets", find={"warehouse": 2}, to="g2")
        refused["the same after a move"] = is_refused(rehouse)
        return any(refused.values()), f"refused with a duplicate key: {refused}"


run(finding)
