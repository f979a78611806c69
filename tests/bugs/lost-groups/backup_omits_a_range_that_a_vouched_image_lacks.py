"""A group is vouched for on an image from before a move, and refuses the collection. A backup succeeds all the same, without that range.

It has 150 of 200 documents, and exits 0. So it becomes the latest backup, which is the one that an operator takes to fill the range.

Promise: the group "fails all requests for that collection with `RangeLost`, as do backups" (docs/operate/runbooks.md).

Cause: `read_snapshot` (crates/router/src/admin/snapshot.rs) reads documents as they are stored, and a group refuses only definitions.

With CONTROL=1 the image is from after the move.
"""
from _backups import IS_CONTROL, last_line, waybill
from _cluster import Cluster, run, shard_by_range
from _images import Image


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        shard_by_range(client, "freight.pallets", "_id", 100)
        client.freight.pallets.insert_many({"_id": number} for number in range(200))
        earlier = None if IS_CONTROL else Image(cluster, "g1")
        client.admin.command("moveRange", "freight.pallets", min={"_id": 50}, max={"_id": 100}, toShard="g1", waitForDelete=True)
        image = earlier or Image(cluster, "g1")
        image.lose_every_disk()
        image.vouch()
        backup = waybill("backup", "--uri", cluster.uri, "--out", f"{cluster.temp}/backup")
        is_right = "Backed up 200 documents" in backup.stdout if IS_CONTROL else backup.returncode != 0 and "acceptDataLoss" in backup.stdout
        return not is_right, f"the backup exits {backup.returncode}: {last_line(backup)[:120]}"


run(finding)
