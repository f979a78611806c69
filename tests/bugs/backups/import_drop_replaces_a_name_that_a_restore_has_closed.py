"""`import --drop` replaces a name that a restore has closed, and a restore with no `--drop` then erases it. Both exit 0.

A restore into an empty cluster has closed its two names, and is about to rename. An import replaces the placeholder of one, which opens the name, and an application
writes there. The restore then renames its own collection over it. The import's documents and the acknowledged write are gone.

Promises: P107, "renaming or replacing a closed name fails with error 117" (docs/operate/backups.md); P105, that nothing is replaced without `--drop`; P1.

Cause: crates/router/src/ddl/rename.rs lets any command with a permit (`is_tool`) replace a closed name, and an import has one too.
`put_in_place` in crates/backup/src/backup/restore.rs counts on finding its own placeholder, and renames with `dropTarget`.

With CONTROL=1 the import comes after the restore.
"""
import subprocess

from _backups import back_up
from _cluster import BINARY, Cluster, require, run
from _files import IS_CONTROL, save, tool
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
                done = tool(cluster.uri, "import", "--from", save(cluster, "prices.json", '{"_id": "imported"}'), "--db", "shop", "--drop")
                if done.returncode != 0:
                    return False, "the import was refused"
                shop.prices.insert_one({"_id": "written"})
                gate.open()
                code = restore.wait(60)
            finally:
                restore.kill()
        ids = sorted(shop.prices.distinct("_id"))
        return ids != ["imported", "written"], f"the import exited 0, a write was acknowledged, and the restore without --drop exited {code}; there are {ids}"


run(finding)
