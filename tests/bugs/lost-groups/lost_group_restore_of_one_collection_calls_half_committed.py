"""`restore --lost-group --collection` turns a transaction's status from `OutcomeUnknown` to `committed`, though it puts back only half of it.

Before the backup, a transaction writes a shipment and its invoice, both in g1. That group is lost, the routers restart, and the status is `OutcomeUnknown`. The operator
puts back only the shipments. The invoice is still gone, but the status is now `committed`. Release e52a04ea left it unknown.

Promise broken: `committed` means that all of a transaction's writes are there (docs/reference/guarantees.md, P108), also after `--lost-group`.

Cause: `mark_partial_outcomes` in crates/backup/src/backup/outcomes.rs stores all of the backup's certain outcomes as certain, before anything is
inserted and whatever has been chosen."""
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
        routers = cluster.routers()
        kill(cluster, *routers)
        for router in routers:
            cluster.cli("start", router["name"])
        client = cluster.client()
        lose(cluster, client, "g1", stack)
        before = settled_status(client, lsid, number)
        done = restore(cluster, backup, "--lost-group", "g1", *([] if IS_CONTROL else ["--collection", "freight.shipments"]))
        counts = [client.freight[name].count_documents({}) for name in NAMES]
        assert counts[0] == 1, last_line(done)
        after = settled_status(client, lsid, number)
        return after == "committed" and counts != [1, 1], f"{sum(counts)} of its 2 writes are back, and its status went from {before} to {after}"


run(finding)
