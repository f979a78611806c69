"""`restore --lost-group` says that a backup was taken after the loss, though the cluster was restored from that very backup.

A cluster loses two groups, their losses are accepted, and the operator takes a backup, as the runbook's last step says. That backup is restored
into a new cluster, which loses g1 soon afterwards. The runbook's `restore --lost-group g1` fails with "this backup was taken after g1 was lost:
use an earlier one". The loss's time is on record, so waiting does not help. What is left is `--drop`, which erases the healthy groups' later
writes, or copying by hand. The new cluster is exposed for an hour for each of the old one's losses beyond the first.

Promise broken: P97 and P176 (docs/operate/disasters.md, "A group is lost", step 4).
Cause: each accepted loss puts a cluster's time an hour ahead, and a restore does not carry that lead over. `find_losses` in
crates/backup/src/backup/lost_group/mod.rs keeps only losses with `loss.time > manifest.timestamp()`, which here compares two clusters' clocks.
`Deletions::new` is given the same foreign time, so a fix must also keep the documents that were deleted after the loss deleted.

CONTROL=1 gives the old cluster no loss.
"""
import contextlib
import shutil
import tempfile

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import Cluster, run
from _lost_group import form_again


def lose(cluster, client, group, stack):
    client.admin.command("addShard", form_again(cluster, client, group, stack), acceptDataLoss=True)


def finding():
    with tempfile.TemporaryDirectory() as shelf:
        with Cluster(3, cache_mib=64) as old, contextlib.ExitStack() as stack:
            client = old.client()
            for group in () if IS_CONTROL else ("g1", "g2"):
                lose(old, client, group, stack)
            client.admin.command("shardCollection", "freight.pallets", key={"_id": "hashed"})
            client.freight.pallets.insert_many({"_id": id} for id in range(300))
            backup = shutil.move(back_up(old), shelf)
        with Cluster(2, cache_mib=64) as new, contextlib.ExitStack() as stack:
            client = new.client()
            assert restore(new, backup).returncode == 0
            lose(new, client, "g1", stack)
            pallets = client.freight.pallets
            for id in range(30):
                pallets.replace_one({"_id": id}, {}, upsert=True)
                pallets.delete_one({"_id": id})
            repair = restore(new, backup, "--lost-group", "g1")
            held = {pallet["_id"] for pallet in pallets.find()}
            said = f": {last_line(repair)}" if repair.returncode else ""
            return held != set(range(30, 300)), f"{len(held)} documents are there, of 270; the repair exited {repair.returncode}{said}"


run(finding)
