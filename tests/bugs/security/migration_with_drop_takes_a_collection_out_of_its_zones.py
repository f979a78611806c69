"""`migrate --drop` discards the zones that the target's collection has, and stores its documents outside their region, with exit 0 and no warning.

The source is a MongoDB replica set, which has no zones. The operator gives the target's collection its zones first, as docs/operate/key-zones.md says to do "before you load
any data". `migrate` then says "the target has it already; --drop replaces it". With `--drop` the zones go, and the parcels of both regions end in one group.

Promise: P68, that zoned ranges stay in their zone's groups. `restore --drop` keeps a collection's own zones, and `import --drop` refuses it.

Cause: `align_one` in crates/backup/src/migrate/schema.rs drops the target's collection, and `check` in survey.rs passes it, without a look at the target's zones.

With CONTROL=1 the same documents are inserted by a driver.
"""
from bson import MaxKey, MinKey

from _cluster import Cluster, run
from _streams import IS_CONTROL, Migration, Mongod

NAMESPACE = "freight.parcels"


def finding():
    with Mongod(periodicNoopIntervalSecs=1) as source, Cluster(groups=2) as target:
        client, parcels = target.client(), [{"region": region} for region in ("eu", "us") * 50]
        source.client().freight.parcels.insert_many(parcels)
        for group, zone, low, high in (("g0", "eu", MinKey(), "m"), ("g1", "us", "m", MaxKey())):
            client.admin.command("addShardToZone", group, zone=zone)
            client.admin.command("updateZoneKeyRange", NAMESPACE, min={"region": low}, max={"region": high}, zone=zone)
        client.admin.command("shardCollection", NAMESPACE, key={"region": 1})
        migration = Migration(source.uri, target.uri, target.temp)
        if IS_CONTROL:
            client.freight.parcels.insert_many(parcels)
        elif migration.run("--drop", "--cut-over") != 0:
            assert "zone" in migration.output(), migration.output()
            return False, "the migration is refused"
        zones = client.config.tags.count_documents({"ns": NAMESPACE})
        held = {group: stats["count"] for group, stats in client.freight.command("collStats", "parcels")["shards"].items()}
        return zones != 2, f"the collection has {zones} of its 2 zones, and the 50 parcels of each region are in {held}"


run(finding)
