"""A restore says `Restored 100 documents`, exits 0 and restores none, if its staging database holds only an earlier run's marker.

A `restore --drop` is killed once it has loaded everything, before its rename. To free the room, the operator drops those collections of the staging
database that hold documents, which leaves the empty marker. The same command then takes the live, damaged collection for the restored one.

Promise: P106, that a restore reproduces its backup, and resumes after an interruption (docs/operate/backups.md).

Cause: `count_opened` in crates/backup/src/backup/restore.rs takes a lone marker for proof that the renames have ended.

With CONTROL=1 the operator drops the marker too.
"""
import subprocess
import time

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import BINARY, Cluster, run


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        pallets, staging = client.freight.pallets, client.waybill_unfinished_restore
        pallets.insert_many({"_id": number} for number in range(100))
        backup = back_up(cluster)

        def is_loaded():
            return any(name.startswith("publishing.") for name in staging.list_collection_names())

        def is_killed_in_time():
            client.drop_database(staging)
            pallets.delete_many({})
            command = [BINARY, "restore", "--uri", cluster.uri, "--from", backup, "--drop"]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as first:
                while first.poll() is None and not is_loaded():
                    pass
                first.kill()
            time.sleep(0.5)
            return is_loaded() and not pallets.count_documents({})

        assert any(is_killed_in_time() for _ in range(30)), "the restore was never killed in time"
        for name in staging.list_collection_names():
            if IS_CONTROL or staging[name].find_one():
                staging[name].drop()
        done, count = restore(cluster, backup, "--drop"), pallets.count_documents({})
        return done.returncode == 0 and count != 100, f"the second run exits {done.returncode} with {count} of 100 documents: {last_line(done)}"


run(finding)
