"""One group loses all its disks. Following the runbook then erases what every other group has acknowledged since the last backup.

docs/operate/runbooks.md, WaybillGroupHasNoPrimary, step 4, ends "Then restore a backup", with no warning. The restore refuses, and
says "give --drop to replace it". With --drop it puts every collection of every group back to the backup's time. With 60
groups, the loss of one sixtieth of the day's writes becomes the loss of them all.

Breaks docs/reference/guarantees.md, section 6: "Only what it then owned is lost". Nor is it among the "three things [that] can lose data"
of docs/operate/runbooks.md.

Cause: crates/backup/src/backup/restore.rs can only replace every collection of the backup, whole. It cannot restore one
group's ranges, or one collection. REPAIR is what the runbook leads to; change it when the runbook changes.
"""
import contextlib
import os
import subprocess

from _cluster import BINARY, Cluster, run
from _lost_group import form_again

REPAIR = ["--lost-group", "g1"]
OLD, NEW = 600, 300


def finding():
    with Cluster(groups=3, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        client, backup = cluster.client(), os.path.join(cluster.temp, "monday")
        shipments = client.freight.shipments
        client.admin.command("shardCollection", shipments.full_name, key={"_id": "hashed"})
        shipments.insert_many({"_id": id} for id in range(OLD))
        subprocess.run([BINARY, "backup", "--uri", cluster.uri, "--out", backup], capture_output=True, check=True)
        shipments.insert_many({"_id": OLD + id} for id in range(NEW))

        client.admin.command("addShard", form_again(cluster, client, "g1", stack), acceptDataLoss=True)
        survived = shipments.count_documents({"_id": {"$gte": OLD}})
        assert 0 < survived < NEW, survived
        subprocess.run([BINARY, "restore", "--uri", cluster.uri, "--from", backup, *REPAIR], capture_output=True, check=True)
        assert shipments.count_documents({"_id": {"$lt": OLD}}) == OLD
        left = shipments.count_documents({"_id": {"$gte": OLD}})
    return left < survived, f"of {NEW} writes since the backup, {survived} survived the loss, and {left} the repair"


run(finding)
