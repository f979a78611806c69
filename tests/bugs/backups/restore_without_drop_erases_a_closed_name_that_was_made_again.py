"""A restore with no `--drop` erases an acknowledged write, if an application has dropped a closed name and made it again. It exits 0.

A restore into an empty cluster has closed its two names, and is about to rename. A job that rebuilds one of them drops it, as `mongorestore --drop` and
`migrate --drop` do, and writes there. The restore renames its own collection over it. A restore that is run again at this point refuses to.

Promises: P105, that nothing is replaced without `--drop`; P1.

Cause: `put_in_place` in crates/backup/src/backup/restore/publishing.rs counts on finding its own placeholder, and renames with `dropTarget`.

With CONTROL=1 the job comes after the restore.
"""
import subprocess

from _backups import back_up
from _cluster import BINARY, Cluster, require, run
from _files import IS_CONTROL
from _late_messages import Gate, Relay


def finding():
    with Cluster(groups=1) as cluster:
        shop, gate = cluster.client().shop, Gate()
        for name in ("invoices", "prices"):
            shop[name].insert_one({"_id": "backed up"})
        folder, link = back_up(cluster), Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        shop.client.drop_database("shop")
        gate.shut_at(b"renameCollection", b"shop.invoices")
        with subprocess.Popen([BINARY, "restore", "--uri", f"mongodb://{link.address}/", "--from", folder], stdout=subprocess.DEVNULL) as restore:
            try:
                require(gate.has_shut.is_set, "the first rename")
                if IS_CONTROL:
                    gate.open()
                    restore.wait(60)
                shop.prices.drop()
                shop.prices.insert_one({"_id": "written"})
                gate.open()
                code = restore.wait(60)
            finally:
                restore.kill()
        ids = sorted(shop.prices.distinct("_id"))
        return ids != ["written"], f"a write was acknowledged, and the restore without --drop exited {code}; there are {ids}"


run(finding)
