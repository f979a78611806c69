"""An export of a collection whose documents share an `_id`, under different shard keys, cannot be imported whole.

Two warehouses number their pallets from 0, and their ranges are in different groups. The export exits 0. The import makes the collection with one range, so every
second pallet is a duplicate: it loads half, and exits 1. With `--drop` it never replaces anything. `restore` and `migrate` carry the same collection whole.

Promises: P115, that export and import keep a collection with its shard key; P60 names only moves and restores.

Cause: `ImportArgs::run` in crates/backup/src/exchange/import.rs sets `restores: false`, so its inserts lack `allowTwins`, and it does not spread a ranged key.

With CONTROL=1 the numbers differ.
"""
import os

from _cluster import Cluster, run, shard_by_range
from _files import IS_CONTROL, tool


def finding():
    with Cluster(groups=2) as cluster:
        client, dump = cluster.client(), os.path.join(cluster.temp, "dump")
        shard_by_range(client, "freight.pallets", "warehouse", 2)
        for warehouse in (1, 2):
            client.freight.pallets.insert_many({"_id": n + 100 * warehouse * IS_CONTROL, "warehouse": warehouse} for n in range(50))
        assert tool(cluster.uri, "export", "--db", "freight", "--out", dump).returncode == 0
        done = tool(cluster.uri, "import", "--from", os.path.join(dump, "freight"), "--db", "copy")
        count = client.copy.pallets.count_documents({})
        return count != 100, f"100 pallets were exported; the import exited {done.returncode}, and loaded {count}"


run(finding)
