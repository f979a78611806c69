"""`restore --drop` discards a zone that a collection was given while the restore was making its parts, and its documents leave their region, with exit 0.

Before it loads anything, a restore creates, shards, indexes and spreads a part for every collection of the backup, one after another. The old collection serves
meanwhile. Here it is given a zone then, and its range is moved there. Neither of the restore's later looks at the zones notices.

Promises: P68; "With `--drop`, a collection that has zone ranges keeps its own" (docs/operate/key-zones.md).

Cause: `create_parts` in crates/backup/src/backup/restore/staging.rs makes the parts by the zones that were read before it, but records an `outline` for which it
reads them again afterwards. So `still_suits` compares the new zones with themselves.

With CONTROL=1 the zone is set before the restore.
"""
import subprocess

from bson import MaxKey, MinKey

from _backups import IS_CONTROL, back_up
from _cluster import BINARY, Cluster, require, run, shard_by_range
from _late_messages import Gate, Relay

NAMESPACE = "freight.parcels"


def keep_in_europe(admin):
    admin.command("moveChunk", NAMESPACE, find={"_id": 0}, to="g1")
    admin.command("addShardToZone", "g1", zone="eu")
    admin.command("updateZoneKeyRange", NAMESPACE, min={"_id": MinKey()}, max={"_id": MaxKey()}, zone="eu")


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client, gate = cluster.client(), Gate()
        shard_by_range(client, NAMESPACE, "_id", 50)
        client.freight.parcels.insert_many({"_id": n} for n in range(100))
        folder, link = back_up(cluster), Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        if IS_CONTROL:
            keep_in_europe(client.admin)
        gate.shut_at(b"shardCollection")
        command = [BINARY, "restore", "--uri", f"mongodb://{link.address}/", "--from", folder, "--drop"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as restore:
            try:
                require(gate.has_shut.is_set, "the making of the part")
                if not IS_CONTROL:
                    keep_in_europe(client.admin)
                gate.open()
                code = restore.wait(60)
            finally:
                restore.kill()
        zones = client.config.tags.count_documents({"ns": NAMESPACE})
        outside = client.freight.command("collStats", "parcels")["shards"].get("g0", {}).get("count", 0)
        return zones == 0, f"the restore exited {code}; the collection has {zones} of its 1 zone, and {outside} parcels are outside it"


run(finding)
