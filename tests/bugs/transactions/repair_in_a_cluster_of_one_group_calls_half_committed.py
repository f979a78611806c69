"""`restore --lost-group --collection` puts back half of a transaction in a restored cluster of one group, and calls it `committed`.

Before the backup, a transaction writes a shipment and its invoice. The cluster is restored from that backup, and its routers are killed and started again.
It loses its only group. The repair of the shipments exits 0. The invoice is still gone, and the status is `committed`.

Promises: P108 and P27; the backup's own commits are `OutcomeUnknown` while a repair "leaves some of its documents out" (docs/operate/backups.md).

Cause: `mark_erased` (crates/router/src/replays/erasure.rs) marked a restored commit only if its number was known to precede the loss. Here only the
repair itself says so, a moment earlier, and the router had not read that yet.

With CONTROL=1 the invoices are repaired too, and the transaction is whole."""
import contextlib

from bson import Int64

from _backups import IS_CONTROL, back_up, restore
from _cluster import Cluster, run
from _losses import lose, settled_status
from _members import kill


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client, names = cluster.client(), ("shipments", "invoices")
        for name in names:
            client.freight.create_collection(name)
        session = client.start_session()
        session.with_transaction(lambda it: [client.freight[name].insert_one({"_id": 1}, session=it) for name in names])
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        backup = back_up(cluster)
        assert restore(cluster, backup, "--drop").returncode == 0
        routers = cluster.routers()
        kill(cluster, *routers)  # They remember their own commits.
        for router in routers:
            cluster.cli("start", router["name"])
        client = cluster.client()
        lose(cluster, client, "g0", stack)
        settled_status(client, lsid, number)
        done = restore(cluster, backup, "--lost-group", "g0", "--collection", "freight.*" if IS_CONTROL else "freight.shipments")
        assert done.returncode == 0, done.stdout
        count = sum(client.freight[name].count_documents({}) for name in names)
        status = settled_status(client, lsid, number)
        return status == "committed" and count < 2, f"{count} of 2 writes are back, and the status is {status}"


run(finding)
