"""A group that has been vouched for serves no collection at all while another group is down, if one `shardCollection` is unfinished.

g0 and g1 each lose two disks. Meanwhile someone shards an emptied collection of g0's by a hashed key, which times out. The operator
vouches for g0, whose disk is current, and `cluster status` shows it well. But until g1 is back too, every request to g0 times out, even for
other collections that are wholly in g0. Format 30 served them at once.

Promises: vouching brings the group back (docs/operate/runbooks.md), and one group's trouble delays no request for another's data (docs/reference/guarantees.md).

Cause: `reconcile_group` (router/src/ddl/vouching/group.rs) calls `load_same` for each collection, which finishes any change under way.
That of `Stage::Relocating` passes receipts on to every new owner. Routers hold all routed requests to g0 until then.

With CONTROL=1 nobody shards the collection.
"""
import contextlib

import pymongo

from _cluster import Cluster, require, run
from _disks import IS_CONTROL
from _members import read_ids
from _survivors import Survivors


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "freight.pallets", key={"_id": 1})
        client.admin.command("moveChunk", "freight.pallets", find={"_id": 0}, to="g0")
        client.freight.pallets.insert_one({"_id": 1})
        # Some of these are placed in g0.
        queues = [client.freight[f"queue{number}"] for number in range(4)]
        for queue in queues:
            queue.insert_one({"_id": 1})
            queue.delete_one({"_id": 1})
        survivors = Survivors(cluster, ["g0", "g1"], current=["g0", "g1"])
        survivors.lose_the_other_disks()
        for queue in [] if IS_CONTROL else queues:
            with contextlib.suppress(pymongo.errors.PyMongoError), pymongo.timeout(0.5):
                client.admin.command("shardCollection", queue.full_name, key={"_id": "hashed"})
        survivors.vouch("g0")
        if read_ids(cluster, 20):
            return False, "g0 serves while g1 is down"
        survivors.vouch("g1")
        require(lambda: read_ids(cluster), "a read with both groups up")
        return True, "a collection that is wholly in g0 could not be read for 20 s, until g1 was back too"


run(finding)
