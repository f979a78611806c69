"""`restore --drop` over a collection that has been sharded and zoned by another key can never finish, says to run it again, and leaves backups refused.

The backup has `parcels` sharded by `_id`. It has since been made again, by `region` and with a zone. The restore does not refuse that at the start, as it does for a
backup with no shard key. It fails with "UNFINISHED; run it again to finish it" and error 72, as does every later run. The nightly `waybill backup` then
refuses the cluster, until someone drops the staging database.

Promise: P105: it checks "that the cluster will accept every definition ... If anything is wrong it stops, and nothing has changed" (docs/operate/backups.md).

Cause: `Plan::zone_ranges` in crates/backup/src/backup/restore/plan.rs asks only whether the backup has some shard key, and not whether the live ranges fit it.

With CONTROL=1 the backup's collection is not sharded. Release 0.3.0 has it too.
"""
import os

from _backups import IS_CONTROL, back_up, last_line, restore, waybill
from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        client.shop.parcels.insert_one({"region": "eu"})
        if not IS_CONTROL:
            client.admin.command("shardCollection", "shop.parcels", key={"_id": 1})
        folder = back_up(cluster)
        client.shop.parcels.drop()
        client.admin.command("addShardToZone", "g0", zone="eu")
        client.admin.command("updateZoneKeyRange", "shop.parcels", min={"region": "eu"}, max={"region": "ev"}, zone="eu")
        client.admin.command("shardCollection", "shop.parcels", key={"region": 1})
        codes = [restore(cluster, folder, "--drop").returncode for _ in range(2)]
        nightly = waybill("backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, "nightly"))
        return nightly.returncode != 0, f"two restores exited {codes}, and the next backup said: {last_line(nightly)[:80]}"


run(finding)
