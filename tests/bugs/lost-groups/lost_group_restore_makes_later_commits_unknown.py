"""`restore --lost-group` turns the status of transactions that began after the loss, and are whole, from `committed` to `OutcomeUnknown`.

WAYBILL_OLD names a build of 0.3.0. A session makes plain inserts through its routers, which crash. The cluster is upgraded, and later a group's loss is accepted. The
same pooled session then commits transfers in the healthy group, and each is `committed`. The operator restores the lost ranges. The transfers are all
still there, but their status is now `OutcomeUnknown`, for good.

Promises broken: P4 and P27, that a status settles once; and docs/operate/backups.md, which makes unknown only those "between the backup and the loss".

Cause: `transactions_before_loss` in crates/router/src/replays/erasure.rs asks `may_precede_loss`, which is also true of the 1,024 numbers that a dead
router had reserved for retryable writes. Transactions are let run under those numbers after the loss (`may_be_transaction_before_loss`)."""
import contextlib
import os

from bson import Int64

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import BINARY, Cluster, run
from _losses import lose, settled_status
from _members import kill
from _outages import one_warehouse_each


def finding():
    cluster = Cluster(groups=2, cache_mib=64)
    cluster.binary = os.environ["WAYBILL_OLD"]
    with cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        one_warehouse_each(client, "freight.stock", groups=2)
        stock = client.freight.stock
        stock.insert_many({"_id": warehouse, "warehouse": warehouse, "crates": 100} for warehouse in (0, 1))
        backup = back_up(cluster)
        session = client.start_session()
        for _ in range(6):
            stock.insert_one({"warehouse": 0}, session=session)
        kill(cluster, *cluster.routers())
        cluster.down()
        cluster.binary = BINARY
        cluster.launch(cluster.port, cluster.groups, cluster.settings)
        if IS_CONTROL:
            client = cluster.client()
            session, stock = client.start_session(), client.freight.stock
        asker = cluster.client()
        lose(cluster, asker, "g1", stack)
        numbers = []
        for _ in range(3):
            session.with_transaction(lambda it: stock.update_one({"_id": 0, "warehouse": 0}, {"$inc": {"crates": 1}}, session=it))
            numbers.append(Int64(session._server_session.transaction_id))
        before = [settled_status(asker, session.session_id, number) for number in numbers]
        assert set(before) == {"committed"}, before
        done = restore(cluster, backup, "--lost-group", "g1")
        assert done.returncode == 0 and stock.find_one({"_id": 0})["crates"] == 103, last_line(done)
        after = [settled_status(asker, session.session_id, number) for number in numbers]
        return after != before, f"three whole transactions that began after the loss were {before}; after the restore they are {after}"


run(finding)
