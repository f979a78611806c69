"""Once a lost group's successor has been removed, restoring a copy of one collection turns a lost transaction's status to `committed`, with none of its writes back.

A transaction writes a shipment and its invoice in g1, and a backup is taken. g1 is lost, formed again, and removed. The status is `OutcomeUnknown`. The operator restores
a third collection under another name, and the status is now `committed`. This is restore_of_a_copy_calls_a_lost_transaction_committed.py again.

Promises: P108; "A restore that only adds collections changes no status" (docs/operate/backups.md).

Cause: `Outcomes::restore` (crates/backup/src/backup/outcomes.rs) asks `listShards` whether there has been a loss, and its `losses` leaves out removed groups.
So the backup's commits are sent as certain.

With CONTROL=1 the group is not removed. Release 0.3.0 has it too."""
import contextlib

from bson import Int64

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import Cluster, require, run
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
        if not IS_CONTROL:
            client.admin.command("balancerStart")
            require(lambda: client.admin.command("removeShard", "g1")["state"] == "completed", "the removal", 90)
        before = settled_status(client, lsid, number)
        done = restore(cluster, backup, "--collection", "freight.depots", "--rename", "freight.depots=freight.before")
        counts = [client.freight[name].count_documents({}) for name in NAMES]
        assert done.returncode == 0, last_line(done)
        after = settled_status(client, lsid, number)
        return before != after == "committed" and counts != [1, 1], f"{sum(counts)} of its 2 writes are back, and its status went from {before} to {after}"


run(finding)
