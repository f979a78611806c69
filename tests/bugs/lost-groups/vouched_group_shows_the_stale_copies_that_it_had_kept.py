"""A vouched group shows the stale copies that it had kept of a range: documents deleted long before its disk come back, and an index misses the whole range.

A member of g0 is down, so g1 keeps its copies of a range that it gives to g0. Clients delete three of its documents, and build an index. Only then does a member
of g1 go down. The range moves back, g1 loses its other two disks, and the operator vouches for the survivor. The three documents are back, though they were
deleted in a group that lost nothing, before the survivor stopped. And a query by the index finds none of the range's documents, which a scan does find.

Promise: after vouching, only the "latest writes" may be missing, and indexes are installed again (docs/operate/runbooks.md). An index never changes an answer.

Cause: on the old disk the range is a kept sweep. When a definition says that its keys are back, `KeptRanges::review` releases it, and the sweep passes over each
document that is now shown. The index's build had skipped them as orphans, and `import_document` leaves a refilled document alone if its body is the same, so it
never gets its entries. Nor does a refill delete anything. Before kept ranges, the copies were gone within moments, and the range came back empty.

Such a move is now refused. crates/router/tests/router/arrivals.rs stages the rest of the story on an old image of a disk.

With CONTROL=1 no member of g0 is down, so g1 keeps nothing.
"""
import time

from _cluster import Cluster, poll, require, run, shard_by_range
from _disks import IS_CONTROL
from _members import kill, read_ids, roles
from _survivor import Survivor, try_to_move

DELETED = {100, 101, 102}


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets

        def move(group):
            try_to_move(cluster, client, "moveRange", "freight.pallets", min={"_id": 100}, max={"_id": 150}, toShard=group)

        shard_by_range(client, "freight.pallets", "_id", 100)
        pallets.insert_many({"_id": number, "label": number} for number in range(200))
        if not IS_CONTROL:
            kill(cluster, roles(cluster, "g0")[2])
        move("g0")
        pallets.delete_many({"_id": {"$in": list(DELETED)}})
        pallets.create_index("label")
        time.sleep(2)
        with Survivor(cluster, "g1"):
            move("g1")
        require(lambda: read_ids(cluster), "a read")

        def faults():
            scanned = {pallet["_id"] for pallet in pallets.find()}
            return len(scanned & DELETED), len(scanned - {pallet["_id"] for pallet in pallets.find({"label": {"$gte": 0}})})

        poll(lambda: faults() == (0, 0), 5)
        returned, missed = faults()
        return bool(returned or missed), f"{returned} deleted documents are back, and a query by the index misses {missed} that a scan finds"


run(finding)
