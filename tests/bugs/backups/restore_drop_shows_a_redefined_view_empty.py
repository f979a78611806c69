"""During a successful `restore --drop`, a view that has been redefined since the backup answers with no documents, and no error.

Its collection is closed, so a read should fail with error 117, as it does just before and just after. A report that copies the view with `$out` then would empty
its own target. The script holds up one of the restore's commands, only so as to be certain of reading at that moment. A restore that is killed there leaves it so.

Promise: P107, and "Reading ... a closed name fails with error 117" (docs/operate/backups.md).

Cause: `put_in_place` in crates/backup/src/backup/restore/publishing.rs drops the view, and then creates it. An import redefines it with `collMod`, in one step.

With CONTROL=1 the view is read at the restore's next command.
"""
import subprocess

from pymongo.errors import OperationFailure

from _backups import IS_CONTROL, back_up
from _cluster import BINARY, Cluster, require, run
from _late_messages import Gate, Relay

COUNT = 100


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        shop, gate = cluster.client().shop, Gate()
        shop.invoices.insert_many({"_id": n, "paid": False} for n in range(COUNT))
        shop.command("create", "unpaid", viewOn="invoices", pipeline=[{"$match": {"paid": False}}])
        folder, link = back_up(cluster), Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        shop.command("collMod", "unpaid", viewOn="invoices", pipeline=[{"$match": {"paid": {"$ne": True}}}])
        gate.shut_at(*((b"renameCollection", b"shop.invoices") if IS_CONTROL else (b"viewOn", b"unpaid")))
        command = [BINARY, "restore", "--uri", f"mongodb://{link.address}/", "--from", folder, "--drop"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as restore:
            try:
                require(gate.has_shut.is_set, "the restore's command")
                try:
                    seen = len(list(shop.unpaid.find()))
                except OperationFailure as error:
                    seen = f"error {error.code}"
                gate.open()
                assert restore.wait(60) == 0
            finally:
                restore.kill()
        assert shop.unpaid.count_documents({}) == COUNT
        return seen == 0, f"the view has {COUNT} documents before and after the restore; during it, it gave {seen}"


run(finding)
