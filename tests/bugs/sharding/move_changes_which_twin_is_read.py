"""Two plain inserts give one `_id` to documents with different shard keys. Reads and writes by that `_id` keep meeting the same one
until a range moves, and then meet the other: a session that has just read its own write no longer sees it.

Sharded MongoDB allows both inserts too. But it is against "Moving a range changes no answer" in docs/reference/guarantees.md.

Cause: among twins, the first is the one in the lowest group, or in one group the one that was there first (crates/shard/src/twins.rs),
and a move changes both."""
from pymongo.errors import DuplicateKeyError

from _cluster import Cluster, run, shard_by_range


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        shard_by_range(client, "freight.pallets", "warehouse", 1)
        pallets.insert_one({"_id": 0, "warehouse": 0})
        try:
            pallets.insert_one({"_id": 0, "warehouse": 1})
        except DuplicateKeyError:
            return False, "a second document with the same _id was refused"

        with client.start_session() as session:
            pallets.update_one({"_id": 0}, {"$set": {"paid": True}}, session=session)
            seen = [pallets.find_one({"_id": 0}, session=session)]
            # Each of the two is in turn the later to arrive in the other's group.
            for warehouse, group in [(0, "g1"), (0, "g0"), (1, "g0")]:
                client.admin.command("moveChunk", "freight.pallets", find={"warehouse": warehouse}, to=group)
                seen.append(pallets.find_one({"_id": 0}, session=session))
        paid = ["paid" in pallet for pallet in seen]
        return not all(paid), f"a session marked a pallet as paid, and before and after each of three moves read paid as {paid}"


run(finding)
