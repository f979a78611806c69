"""In a group that was ever vouched for, sharding an emptied collection sets the whole store aside, and says that writes were given up.

g0 is vouched for on a current disk, and serves again with nothing lost. Later someone empties a collection and shards it by a hashed key. g0's
primary copies its store to `store/given-up`, once for each such collection, which raises WaybillWritesGivenUp until an operator removes it. `waybill given-up`
lists every document of the group. Format 30 set nothing aside.

Promise: that alert means writes that the group lacks, or a range whose departure it had forgotten (docs/operate/runbooks.md).

Cause: `forgotten_departures` (shard/src/data/departures.rs) counts any keys that a definition takes without a move, for ever after a vouching. The first
layout of an empty collection does that, and `install_definition` (shard/src/serve/define.rs) then calls `set_copy_aside`.

With CONTROL=1 nobody vouches.
"""
from pathlib import Path

from _cluster import Cluster, require, run, shard_by_range
from _disks import IS_CONTROL
from _members import read_ids
from _survivor import Survivor


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        shard_by_range(client, "freight.pallets", "_id", 50)
        client.freight.pallets.insert_many({"_id": number} for number in range(100))
        if not IS_CONTROL:
            with Survivor(cluster, "g0", is_current=True):
                pass
        require(lambda: read_ids(cluster) == set(range(100)), "every document")
        # Some of these are placed in g0.
        for queue in (client.freight[f"queue{number}"] for number in range(4)):
            queue.insert_one({"_id": 1})
            queue.delete_one({"_id": 1})
            client.admin.command("shardCollection", queue.full_name, key={"_id": "hashed"})
        copies = [path for node in cluster.nodes("g0") for path in Path(node["data_dir"]).glob("store/given-up/*")]
        return bool(copies), f"nothing was lost or forgotten, and g0 has set aside {len(copies)} copies of its store"


run(finding)
