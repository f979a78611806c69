"""A vouched group that has forgotten receiving a range lacks all of it, if its donor has since been removed.

While one member of g1 is down, g0 is drained into it and removed. g1 loses its other two disks, and the operator vouches for the survivor.

Promise: after vouching, only the "latest writes" may be missing (docs/operate/runbooks.md).

Cause: a donor keeps a range while a member of its recipient lacks it, but a drain must end, so a group that closes lets go (crates/shard/src/migration/kept.rs).

Such a move is now refused. crates/router/tests/router/arrivals.rs stages the rest of the story on an old image of a disk.

With CONTROL=1 the range moves, and g0 stays.
"""
from _cluster import Cluster, poll, require, run, shard_by_range
from _disks import IS_CONTROL
from _members import read_ids
from _survivor import Survivor, try_to_move


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        shard_by_range(client, "freight.pallets", "_id", 100)
        client.freight.pallets.insert_many({"_id": number} for number in range(100))
        with Survivor(cluster, "g1"):
            try_to_move(cluster, client, "moveChunk", "freight.pallets", find={"_id": 0}, to="g1")
            if not IS_CONTROL:
                poll(lambda: client.admin.command("removeShard", "g0")["state"] == "completed", 20)

        def lost():
            return 100 - len(require(lambda: read_ids(cluster), "a read", 60) - {100})

        client.freight.pallets.insert_one({"_id": 100})
        return not poll(lambda: lost() == 0, 3), f"{lost()} of 100 documents that are older than the survivor's disk are gone"


run(finding)
