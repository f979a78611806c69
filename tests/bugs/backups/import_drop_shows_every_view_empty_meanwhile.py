"""During a successful `import --drop`, the database's views answer with no documents, and no error.

A database with one collection and five views is exported, and imported again with `--drop`. The views are the same before and after, and so are the documents.
An application that reads a view meanwhile is told that it is empty. A report that copies the view with `$out` then would empty its own target.
The script holds up one of the import's commands, only so as to be certain of reading at that moment.

Promise: "Meanwhile the cluster holds both copies, and the old one serves" (docs/start/import-export.md).

Cause: `Replacement::complete_all` in crates/backup/src/exchange/replacement.rs drops every old view (`vacate`) before it makes the first new one, even a view that has
not changed. So the gap grows with the number of views, and an import that is killed there leaves none of them. `collMod` could redefine a view in one step.

With CONTROL=1 the view is read while the import is loading documents.
"""
import os
import subprocess

from _cluster import BINARY, Cluster, require, run
from _files import IS_CONTROL, tool
from _late_messages import Gate, Relay

COUNT, VIEWS = 100, [f"unpaid_{n}" for n in range(5)]


def finding():
    with Cluster(groups=1) as cluster:
        shop, dump, gate = cluster.client().shop, os.path.join(cluster.temp, "dump"), Gate()
        shop.invoices.insert_many({"_id": n, "paid": False} for n in range(COUNT))
        for view in VIEWS:
            shop.command("create", view, viewOn="invoices", pipeline=[{"$match": {"paid": False}}])
        assert tool(cluster.uri, "export", "--db", "shop", "--out", dump).returncode == 0
        link = Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        gate.shut_at(*((b"\x02insert\0",) if IS_CONTROL else (b"viewOn", VIEWS[0].encode())))
        process = subprocess.Popen([BINARY, "import", "--uri", f"mongodb://{link.address}/", "--from", dump, "--drop"], stderr=subprocess.DEVNULL)
        try:
            require(lambda: gate.has_shut.is_set() or process.poll() is not None, "the import")
            counts = [len(list(shop[view].find())) for view in VIEWS]
            gate.open()
            assert process.wait(60) == 0
        finally:
            process.kill()
        return set(counts) != {COUNT}, f"each view has {COUNT} documents before and after an import that exits 0; during it they gave {counts}"


run(finding)
