"""`restore --lost-group` gives a second document a prepared key, if an application takes that key just before the restore's insert arrives.

A capped collection has an index with `prepareUnique`, and its group is lost. The restore finds the key free, and its insert is held up on a slow link.
An application then takes the key. The restore exits 0, and two documents have it.

Promise broken: P110 (docs/operate/backups.md): a document whose key another has taken "is named and left out, and the command exits 1".

Cause: `Insertion::run` in crates/backup/src/backup/lost_group/insertion.rs looks for a rival, and then inserts with `allowTwins`, which checks no prepared key.
A capped collection's document needs that option to keep its position, and so do the backup's own twins and duplicates.

With CONTROL=1 the application takes the key before the restore begins."""
import contextlib
from concurrent.futures import ThreadPoolExecutor

from _backups import IS_CONTROL, back_up, last_line, waybill
from _cluster import Cluster, require, run
from _late_messages import Gate, Relay
from _losses import lose


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        client, link = cluster.client(), Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", Gate())
        scans = client.freight.create_collection("scans", capped=True, size=1 << 20)
        client.admin.command("moveCollection", scans.full_name, toShard="g1")
        scans.create_index("label", prepareUnique=True)
        scans.insert_many([{"_id": 1, "label": "A7"}, {"_id": 2, "label": "B2"}])
        backup = back_up(cluster)
        lose(cluster, client, "g1", stack)
        scans = cluster.client().freight.scans
        if IS_CONTROL:
            scans.insert_one({"_id": 3, "label": "A7"})
        link.gate.shut_at(b"allowTwins\0")
        restoring = pool.submit(waybill, "restore", "--uri", f"mongodb://{link.address}/", "--from", backup, "--lost-group", "g1")
        require(lambda: link.gate.has_shut.is_set() or restoring.done(), "the restore's insert")
        if not IS_CONTROL and not restoring.done():
            scans.insert_one({"_id": 3, "label": "A7"})
        link.gate.open()
        done = restoring.result()
        assert scans.find_one({"label": "B2"}), f"nothing was restored: {last_line(done)}"
        found = [scan["_id"] for scan in scans.find({"label": "A7"})]
        return len(found) != 1, f"the restore exits {done.returncode}, and the scans {found} have the label 'A7'"


run(finding)
