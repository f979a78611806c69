"""An empty collection's clustered index is named `depot_1`. `shardCollection` by `{depot: 1}` then makes a second index of that same name.

From then on `waybill backup` exits 1, and `waybill restore` refuses the whole backup: "The clustered index already has the name".
With CONTROL=1 the clustered index has another name.

Promise broken: P106 (a restore reproduces a backup).

Cause: `index_for_shard_key`, in crates/catalog/src/indexes.rs, lacks the check of the clustered index's name that `begin_indexes` has,
and only a collection with documents goes through both. A restore goes by the second.
0.3.0 has it too, and this build refuses such a backup of 0.3.0's."""
import os

from pymongo.errors import OperationFailure

from _backups import IS_CONTROL, last_line, restore, waybill
from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, cluster.client() as client:
        clustered = {"key": {"_id": 1}, "unique": True, "name": "by_id" if IS_CONTROL else "depot_1"}
        pallets = client.freight.create_collection("pallets", clusteredIndex=clustered)
        try:
            client.admin.command("shardCollection", pallets.full_name, key={"depot": 1})
        except OperationFailure as error:
            return False, f"the shard key is refused ({error.code})"
        pallets.insert_many({"depot": number} for number in range(10))
        folder = os.path.join(cluster.temp, "backup")
        backup = waybill("backup", "--uri", cluster.uri, "--out", folder)
        client.drop_database("freight")
        restored = restore(cluster, folder)
        count = pallets.count_documents({})
        line = f"a backup exits {backup.returncode}, and gives back {count} of 10: {last_line(restored)[-100:]}"
        return backup.returncode != 0 or restored.returncode != 0 or count != 10, line


run(finding)
