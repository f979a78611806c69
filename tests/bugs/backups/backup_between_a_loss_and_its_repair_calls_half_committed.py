"""A backup from between a loss and its repair restores half of a transaction as `committed`.

A transaction writes to g0 and g1. g1 is lost, and a backup is taken before its ranges are put back. The repair makes the transaction whole again.
That backup is then restored. Half of the transaction is gone for good, and its status is `committed`.

Promise: P108; a restored cluster calls `committed` those "whose writes it has" (docs/operate/backups.md).

Cause: `list_outcomes` (crates/router/src/admin/outcomes.rs) called certain whatever any group's ledger had committed.

With CONTROL=1 the backup is taken after the repair.
"""
import contextlib

from bson import Int64

from _backups import IS_CONTROL, back_up, restore
from _cluster import Cluster, run
from _losses import lose, settled_status
from _outages import one_warehouse_each


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        one_warehouse_each(client, "freight.pallets", groups=2)
        pallets, session = client.freight.pallets, client.start_session()
        session.with_transaction(lambda it: pallets.insert_many([{"_id": n, "warehouse": n} for n in (0, 1)], session=it))
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        assert len(pallets.distinct("_id")) == 2
        before = back_up(cluster, "before")
        lose(cluster, client, "g1", stack)
        between = back_up(cluster, "between")
        assert restore(cluster, before, "--lost-group", "g1").returncode == 0
        assert restore(cluster, back_up(cluster, "after") if IS_CONTROL else between, "--drop").returncode == 0
        count, status = pallets.count_documents({}), settled_status(client, lsid, number)
        return (status == "committed") != (count == 2) or status == "aborted", f"{count} of its 2 writes are there, and it is {status}"


run(finding)
