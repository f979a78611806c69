"""A collection holds two documents with one `_id` and different shard keys, as plain inserts allow. A change of shard key fails with a
duplicate key if it would take one to the other's group, so whether it does depends on where ranges live.

Nothing is lost, and sharded MongoDB refuses the same. But it is against "Moving a range changes no answer" in docs/reference/guarantees.md.

A copy by `$out` is unsharded, and so cannot hold both, in MongoDB or here. It must be refused wherever they live, and leave its target alone.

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

        def rehouse(warehouse, to):
            result = pallets.update_one({"_id": 0, "warehouse": warehouse}, {"$set": {"warehouse": to}})
            assert result.modified_count == 1

        client.freight.copy.insert_one({"_id": "old"})
        wrong = []
        for group in ["g1", "g2", "g0"]:
            client.admin.command("moveChunk", "freight.pallets", find={"warehouse": 2}, to=group)
            if is_refused(lambda: rehouse(0, 2)) or is_refused(lambda: rehouse(2, 0)):
                wrong.append(f"a new shard key in {group} was refused")
            if not is_refused(lambda: pallets.aggregate([{"$out": "copy"}])) or list(client.freight.copy.find()) != [{"_id": "old"}]:
                wrong.append("$out changed its target")
            if sorted(pallet["warehouse"] for pallet in pallets.find()) != [0, 1]:
                wrong.append("the twins are not as they were")
        return bool(wrong), f"wrong: {wrong}"


run(finding)
