"""A vouched group that has forgotten receiving a range lacks all of its documents, however old.

While one member of g1 is down, a range moves there from g0, which clears its copies. g1 loses its other two disks, and the operator vouches for the survivor.
The range reads as empty, though no client wrote to it while that member was away.

Promise: after vouching, only the "latest writes" may be missing (docs/operate/runbooks.md).

Cause: a donor let go once a majority of the recipient has the range; see the journal's page of this name.

Such a move is now refused. crates/router/tests/router/arrivals.rs stages the rest of the story on an old image of a disk.

With CONTROL=1 the survivor misses nothing.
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
        with Survivor(cluster, "g1", is_current=IS_CONTROL):
            try_to_move(cluster, client, "moveRange", "freight.pallets", min={"_id": 50}, max={"_id": 100}, toShard="g1")

        def lost():
            return 100 - len(require(lambda: read_ids(cluster), "a read"))

        return not poll(lambda: lost() == 0, 3), f"{lost()} of 100 documents that are older than the survivor's disk are gone"


run(finding)
