"""If one key of a kept range moves back to its donor, the donor deletes all of the range, and a vouching then loses the rest of it.

While one member of g1 is down, 100 old documents move there. One of them then moves back to g0. g1 loses its other two disks, and the operator vouches for the survivor.
The other 99 are gone.

Promise: after vouching, only the "latest writes" may be missing (docs/operate/runbooks.md). docs/operate/reshaping.md lets the donor delete its copies if "the range moves back to it",
but 99 of these never did.

Cause: `KeptRanges::make_way` (crates/shard/src/migration/kept.rs) releases every kept range that meets the returning keys, whole. Before kept ranges, it was lost in any case.

Such a move is now refused. crates/router/tests/router/arrivals.rs stages the rest of the story on an old image of a disk.

With CONTROL=1 nothing moves back.
"""
from _cluster import Cluster, poll, require, run, shard_by_range
from _disks import IS_CONTROL
from _members import read_ids
from _survivor import Survivor, try_to_move


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        shard_by_range(client, "freight.pallets", "_id", 100)
        pallets.insert_many({"_id": number} for number in range(101))
        with Survivor(cluster, "g1"):
            try_to_move(cluster, client, "moveChunk", "freight.pallets", find={"_id": 0}, to="g1")
            if not IS_CONTROL:
                try_to_move(cluster, client, "moveRange", "freight.pallets", min={"_id": 0}, max={"_id": 1}, toShard="g0")
        require(lambda: read_ids(cluster), "a read")

        def lost():
            return 101 - pallets.count_documents({})

        return not poll(lambda: lost() == 0, 3), f"{lost()} of 100 documents that are older than the survivor's disk are gone"


run(finding)
