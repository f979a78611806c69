"""A collection that has zones, and documents that share an `_id` under different shard keys, cannot take its own export back.

`import --drop` refuses a collection with zones, and says to "empty it, and import without --drop". The operator does so. A move had brought both warehouses'
pallets into one group, so the import refuses every second one, and exits 1. No option loads them.

Promises: P115; "`allowTwins`, which `waybill restore` and `import` use" (docs/develop/sharding.md).

Cause: `Load::insert` in crates/backup/src/exchange/load.rs admits twins only if it has made the collection itself, and not if it found it empty.

With CONTROL=1 the numbers differ.
"""
import os

from bson import MaxKey, MinKey

from _cluster import Cluster, run, shard_by_range
from _files import IS_CONTROL, tool

NAMESPACE = "freight.pallets"


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client, dump = cluster.client(), os.path.join(cluster.temp, "dump")
        pallets, admin = client.freight.pallets, client.admin
        shard_by_range(client, NAMESPACE, "warehouse", 2)
        for warehouse in (1, 2):
            pallets.insert_many({"_id": n + 100 * warehouse * IS_CONTROL, "warehouse": warehouse} for n in range(50))
        admin.command("moveChunk", NAMESPACE, find={"warehouse": 1}, to="g1")
        admin.command("addShardToZone", "g1", zone="eu")
        admin.command("updateZoneKeyRange", NAMESPACE, min={"warehouse": MinKey()}, max={"warehouse": MaxKey()}, zone="eu")
        assert tool(cluster.uri, "export", "--db", "freight", "--out", dump).returncode == 0
        assert "empty it" in tool(cluster.uri, "import", "--from", dump, "--drop").stderr
        assert pallets.delete_many({}).deleted_count == 100
        done = tool(cluster.uri, "import", "--from", dump)
        count = pallets.count_documents({})
        return count != 100, f"100 pallets were exported; the import exited {done.returncode}, and loaded {count}"


run(finding)
