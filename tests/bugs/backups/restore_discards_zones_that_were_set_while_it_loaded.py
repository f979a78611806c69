"""`restore --drop` discards the zones that a collection was given while the restore was loading, and its documents leave their region, with exit 0.

Loading may take hours, during which the old collection serves. Here it is given a zone meanwhile, and its range is moved there. The restore then renames its own
copy, which has no zone and lies in another group, over it.

Promises: P68; "With `--drop`, a collection that has zone ranges keeps its own" (docs/operate/key-zones.md).

Cause: `Restore::run` in crates/backup/src/backup/restore.rs reads the zones before it loads, and `publish` does not look again, as an import does before its renames.
Nor does a run that carries on from that stage, however much later.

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
    with Cluster(groups=2) as cluster:
        client, gate = cluster.client(), Gate()
        shard_by_range(client, NAMESPACE, "_id", 50)
        client.freight.parcels.insert_many({"_id": n} for n in range(100))
        folder, link = back_up(cluster), Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        if IS_CONTROL:
            keep_in_europe(client.admin)
        gate.shut_at(b"\x02insert\0")
        command = [BINARY, "restore", "--uri", f"mongodb://{link.address}/", "--from", folder, "--drop"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as restore:
            try:
                require(gate.has_shut.is_set, "the loading")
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
