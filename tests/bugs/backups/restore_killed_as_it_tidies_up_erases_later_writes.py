"""A `restore --drop` that is killed as it clears its staging database starts afresh when run again, and erases what applications have written.

Every collection is in place and serving, and the staging database still exists, so the manual says to run the command again. Meanwhile an application has
recorded a receipt, and rebuilt a report with `$out`. The second run exits 0, and the receipt is gone. Without the `$out` it is kept.

Promises broken: P1; and docs/operate/backups.md: "A collection that is already in place belongs to the applications: all that they have done to it is kept, even a drop".

Cause: `publish` in crates/backup/src/backup/restore.rs drops `progress`, with its note that the renames have ended, before the marker. With no note and one id
changed, `count_opened` in opening.rs takes the run for one that the operator has given up."""
import subprocess
import time

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import BINARY, Cluster, run

STAGING = "waybill_unfinished_restore"


def kill_as_it_tidies_up(cluster, client, backup):
    """Whether only the marker is left."""
    first = subprocess.Popen([BINARY, "restore", "--uri", cluster.uri, "--from", backup, "--drop"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def has_only_marker():
        return [name.split(".")[0] for name in client[STAGING].list_collection_names()] == ["publishing"]

    while first.poll() is None and not has_only_marker():
        pass
    first.kill()
    first.wait()
    time.sleep(0.5)
    return has_only_marker()


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        receipts = client.freight.receipts
        receipts.insert_one({"_id": 1})
        receipts.aggregate([{"$out": "report"}])
        backup = back_up(cluster)
        assert any(kill_as_it_tidies_up(cluster, client, backup) for _ in range(30)), "the restore was never killed in time"
        receipts.insert_one({"_id": 2})
        if not IS_CONTROL:
            receipts.aggregate([{"$out": "report"}])
        done = restore(cluster, backup, "--drop")
        print(done.stdout)
        found = sorted(receipts.distinct("_id"))
        return found != [1, 2], f"receipts [1, 2] were acknowledged; the second run exits {done.returncode} and leaves {found}: {last_line(done)}"


run(finding)
