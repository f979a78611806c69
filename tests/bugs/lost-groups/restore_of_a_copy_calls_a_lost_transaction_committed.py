"""Restoring a copy of one collection under another name turns a lost transaction's status from `OutcomeUnknown` to `committed`, with none of its writes back.

Before the backup, a transaction writes a shipment and its invoice, both in g1. That group is lost, and the status is `OutcomeUnknown`. The operator restores
a third collection beside the live one, with `--collection` and `--rename`, to look at it. The status is now `committed`.

Promises: P108; "A restore that only adds collections changes no status" (docs/operate/backups.md).

Cause: `Outcomes::restore` in crates/backup/src/backup/outcomes.rs sends a partial restore's outcomes as certain if the backup is this cluster's. That counts on
the cluster still having their writes, which after a loss it may not.

With CONTROL=1 the backup is only checked."""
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
        client.freight.depots.insert_one({})
        backup = back_up(cluster)
        for router in cluster.routers():
            kill(cluster, router)
            cluster.cli("start", router["name"])
        client = cluster.client()
        lose(cluster, client, "g1", stack)
        before = settled_status(client, lsid, number)
        done = restore(cluster, backup, "--collection", "freight.depots", "--rename", "freight.depots=freight.before", *["--check"] * IS_CONTROL)
        counts = [client.freight[name].count_documents({}) for name in NAMES]
        assert done.returncode == 0, last_line(done)
        after = settled_status(client, lsid, number)
        return before != after == "committed" and counts != [1, 1], f"{sum(counts)} of its 2 writes are back, and its status went from {before} to {after}"


run(finding)
