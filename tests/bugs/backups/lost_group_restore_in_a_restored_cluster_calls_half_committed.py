"""In a cluster that was itself restored from the backup, `restore --lost-group --collection` leaves half of a transaction `committed`.

Before the backup, a transaction writes a shipment and its invoice, both in g1. The cluster is restored from that backup, and loses g1 before another is taken.
The operator puts back only the shipments. The invoice is still gone, and the status is `committed`.

Promise: P108; the backup's own commits are `OutcomeUnknown` "while `--collection`, or a second lost group, leaves some of its documents out" (docs/operate/backups.md).

Cause: `Repair::run` in crates/backup/src/backup/lost_group/mod.rs finds `leaves_some`, and whether all has been repaired, by identities alone. A restored
collection has a new one, though `source_of` still finds it by its name.

With CONTROL=1 there is no earlier restore."""
import contextlib

from bson import Int64

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import Cluster, run
from _losses import lose, settled_status
from _members import kill
from _outages import one_warehouse_each

NAMES = ["shipments", "invoices"]


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        for name in NAMES:
            one_warehouse_each(client, f"freight.{name}", groups=2)
        session = client.start_session()
        session.with_transaction(lambda it: [client.freight[name].insert_one({"_id": 1, "warehouse": 1}, session=it) for name in NAMES])
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        backup = back_up(cluster)
        if not IS_CONTROL:
            assert restore(cluster, backup, "--drop").returncode == 0
            for name in NAMES:
                client.admin.command("moveChunk", f"freight.{name}", find={"warehouse": 1}, to="g1")
        routers = cluster.routers()
        kill(cluster, *routers)
        for router in routers:
            cluster.cli("start", router["name"])
        client = cluster.client()
        lose(cluster, client, "g1", stack)
        before = settled_status(client, lsid, number)
        done = restore(cluster, backup, "--lost-group", "g1", "--collection", "freight.shipments")
        counts = [client.freight[name].count_documents({}) for name in NAMES]
        assert counts[0] == 1, last_line(done)
        after = settled_status(client, lsid, number)
        return after == "committed" and counts != [1, 1], f"{sum(counts)} of its 2 writes are back, and its status went from {before} to {after}"


run(finding)
