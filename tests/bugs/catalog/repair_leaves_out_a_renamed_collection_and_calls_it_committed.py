"""`restore --lost-group` leaves out a collection that was restored and then renamed, and calls half of a transaction `committed`.

Before the backup, a transaction writes a shipment and its invoice, both in g1. The cluster is restored from that backup, and the invoices are renamed. It loses g1
before another backup is taken. The repair warns that the renamed collection is not in the backup, and advises `--collection` for the shipments. That puts them
back, and exits 0. The invoice is still gone, and the status is `committed`.

Promises: P108 and P27; the backup's own commits are `OutcomeUnknown` while a repair "leaves some of its documents out" (docs/operate/backups.md).

Cause: `Repair::run` in crates/backup/src/backup/lost_group/mod.rs counts a loss as the backup's by its collection's identity or name. A restore gives a
collection a new identity, and the rename gives it a new name.

With CONTROL=1 there is no rename, and the status becomes unknown."""
import contextlib

from bson import Int64

from _backups import IS_CONTROL, back_up, restore
from _cluster import Cluster, run
from _losses import lose, settled_status
from _members import kill
from _outages import one_warehouse_each


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        collections = [client.freight.shipments, client.freight.invoices]
        for collection in collections:
            one_warehouse_each(client, collection.full_name, groups=2)
        session = client.start_session()
        session.with_transaction(lambda it: [collection.insert_one({"_id": 1, "warehouse": 1}, session=it) for collection in collections])
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        backup = back_up(cluster)
        assert restore(cluster, backup, "--drop").returncode == 0
        for collection in collections:
            client.admin.command("moveChunk", collection.full_name, find={"warehouse": 1}, to="g1")
        if not IS_CONTROL:
            client.freight.invoices.rename("bills")
        routers = cluster.routers()
        kill(cluster, *routers)  # They remember their own commits.
        for router in routers:
            cluster.cli("start", router["name"])
        client = cluster.client()
        lose(cluster, client, "g1", stack)
        before = settled_status(client, lsid, number)
        for choice in ([], ["--collection", "freight.shipments"]):
            done = restore(cluster, backup, "--lost-group", "g1", *choice)
            print(done.stdout)
        count = sum(client.freight[name].count_documents({}) for name in ("shipments", "invoices", "bills"))
        after = settled_status(client, lsid, number)
        return after == "committed" and count < 2, f"the repair exited {done.returncode}; {count} of 2 writes are back, and the status went from {before} to {after}"


run(finding)
