"""A user with only `clusterManager`, who may create no collection, makes one in `waybill_unfinished_restore`. Every backup then fails.

One `updateZoneKeyRange` on a name there is enough. That user cannot drop the database again.

Promises broken: the changelog's "writing to `waybill_unfinished_restore` need[s] the role `restore`", and "A user cannot go beyond their roles".
It is what is left of `user_of_one_database_stops_every_backup`.

Cause: `require_placing` in crates/wire/src/commands/key_zones.rs lets `ManageCluster` name any collection, and a zone's range makes a
collection that does not exist. Only `has_on_data` in access/rights.rs guards that database. CONTROL=1 names another database.
"""
import os

from _backups import IS_CONTROL, last_line, waybill
from _cluster import run
from _logins import GuardedCluster, attempt


def finding():
    with GuardedCluster(cache_mib=64) as cluster:
        cluster.root.freight.pallets.insert_one({})
        manager = cluster.user("manager", "clusterManager@admin").admin
        manager.command("addShardToZone", "g0", zone="north")
        name = "freight.x" if IS_CONTROL else "waybill_unfinished_restore.x"
        attempt(lambda: manager.command("updateZoneKeyRange", name, min={"site": 0}, max={"site": 1}, zone="north"))
        taken = waybill("backup", "--uri", cluster.address_of("admin"), "--out", os.path.join(cluster.temp, "backup"))
    return taken.returncode != 0, f"the backup exits {taken.returncode}: {last_line(taken)}"


run(finding)
