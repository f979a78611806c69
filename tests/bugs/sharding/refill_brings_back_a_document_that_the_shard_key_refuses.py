"""A refill stores a document whose shard key is an array, and every backup of the cluster is then refused.

While one member of g1 is down, an unsharded collection moves there. Its owner deletes the one document whose `site` is an array, and shards it by `site`.
g1 loses its other two disks, and the operator vouches for the survivor. The donor's copy comes back with that document, and no error is logged.

Promise: after a vouching, later backups are whole (CHANGELOG.md). And a donor deletes its copies if the collection is sharded (docs/operate/reshaping.md).

Cause: the donor owns nothing, so it never hears of the shard key, and keeps its copies. `Migrations::refill` (crates/shard/src/migration/refill.rs) goes by
`shard_key_of`, which gives the empty key for a document that can have none. It is new with kept ranges; before them, the collection was empty.

Such a move is now refused. crates/router/tests/router/arrivals.rs stages the rest of the story on an old image of a disk.

With CONTROL=1 the survivor misses nothing.
"""
import os

from _backups import IS_CONTROL, last_line, waybill
from _cluster import Cluster, require, run
from _members import read_ids
from _survivor import Survivor, try_to_move


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        client.admin.command("balancerStop")
        pallets.insert_many({"_id": number, "site": number or [1, 2]} for number in range(10))
        try_to_move(cluster, client, "moveCollection", "freight.pallets", toShard="g0")
        with Survivor(cluster, "g1", is_current=IS_CONTROL):
            try_to_move(cluster, client, "moveCollection", "freight.pallets", toShard="g1")
            pallets.delete_one({"_id": 0})
            pallets.create_index("site")
            client.admin.command("shardCollection", "freight.pallets", key={"site": 1})
        require(lambda: read_ids(cluster) is not None, "a read")
        backup = waybill("backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, "backup"))
        return backup.returncode != 0, f"a backup exits {backup.returncode}: {last_line(backup)[-150:]}"


run(finding)
