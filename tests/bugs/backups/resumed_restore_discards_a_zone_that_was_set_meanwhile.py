"""A `restore --drop` that is run again silently discards a collection's zone, and puts its documents outside it.

The restore is killed among its renames. Before it is run again, an operator gives `parcels`, which is still closed, a range in the zone `eu`. That is acknowledged,
and `config.tags` lists it. The second run exits 0. The collection then has no zone, and its European documents, old and new, are in a group outside `eu`.

Promises: P68, that zoned ranges stay in their zones through restores; "With `--drop`, a collection that has zone ranges keeps its own" (docs/operate/key-zones.md).

Cause: `check_zones` in crates/backup/src/backup/restore/publishing.rs, and `find_loaded` in staging.rs, look at zones only while no collection has been opened.
A closed name still takes `updateZoneKeyRange`. This is restore_discards_zones_that_were_set_while_it_loaded.py, at a later step.

With CONTROL=1 the restore is killed before its first rename. Release 0.3.0 has it too.
"""
from bson import MaxKey, MinKey
from pymongo.errors import OperationFailure

from _backups import IS_CONTROL, back_up, restore
from _cluster import Cluster, run
from _held_restore import kill, restore_held_at


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        client.shop.invoices.insert_one({})
        client.admin.command("shardCollection", "shop.parcels", key={"_id": "hashed"})
        client.shop.parcels.insert_many({"_id": number} for number in range(100))
        client.admin.command("addShardToZone", "g1", zone="eu")
        moment = (b"renameCollection", b"shop.invoices" if IS_CONTROL else b"shop.parcels")
        with restore_held_at(cluster, moment, folder := back_up(cluster), "--drop") as first:
            kill(first)
        try:
            client.admin.command("updateZoneKeyRange", "shop.parcels", min={"_id": MinKey()}, max={"_id": MaxKey()}, zone="eu")
        except OperationFailure as error:
            return False, f"the zone was refused with error {error.code}"
        code = restore(cluster, folder, "--drop").returncode
        zones, groups = ({it[field] for it in client.config[name].find({"ns": "shop.parcels"})} for name, field in [("tags", "tag"), ("chunks", "shard")])
        return not zones, f"the zone eu, which is g1, was acknowledged; the restore exited {code}, and left the zones {zones} and the documents in {groups}"


run(finding)
