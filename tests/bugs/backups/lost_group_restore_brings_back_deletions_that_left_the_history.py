"""`restore --lost-group` brings back a document that was deleted after the loss, and only then says that it may have.

After g1's loss, an application makes the crate 11 again and deletes it. Other writes then outgrow `retentionMiB`, so the deletion is no
longer on record. The restore inserts the backup's crate 11, and exits 1. It should refuse before it changes anything.

Promise broken (docs/operate/backups.md): "It was deleted after the loss was accepted: it stays deleted."

Cause: `Repair` in crates/backup/src/backup/lost_group/mod.rs asked whether the deletions were all on record only after its inserts.

With CONTROL=1 the history is kept."""
import contextlib
import os

from _backups import IS_CONTROL, back_up, cluster_time, restore
from _cluster import Cluster, require, run
from _losses import lose


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        client.freight.crates.insert_many([{"_id": 11}, {"_id": 12}])
        client.admin.command("moveCollection", "freight.crates", toShard="g1")
        backup = back_up(cluster)
        lose(cluster, client, "g1", stack)
        client = cluster.client()
        crates = client.freight.crates
        crates.delete_one({"_id": crates.insert_one({"_id": 11}).inserted_id})
        deleted_by = cluster_time(client)

        def is_forgotten():
            crates.delete_one({"_id": crates.insert_one({"bytes": os.urandom(200_000)}).inserted_id})
            return client.admin.command("changeStreamStatus")["completeFrom"] > deleted_by

        if not IS_CONTROL:
            client.admin.command("configureChangeStreams", retentionMiB=1)
            require(is_forgotten, "the cluster to let go of the deletion", 60)
        done = restore(cluster, backup, "--lost-group", "g1")
        found = crates.distinct("_id")
        return (done.returncode, found) not in [(0, [12]), (1, [])], f"the restore exits {done.returncode}, and the crates {found} are there"


run(finding)
