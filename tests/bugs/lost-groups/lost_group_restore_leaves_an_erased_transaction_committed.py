"""After `restore --lost-group`, a transaction whose every write is gone is still `committed` on one router, and `OutcomeUnknown` on the other.

After the backup, a transaction writes only to g1. That group is lost, and the runbook is followed. The restore exits 0. The router that ran the transaction
goes on saying `committed`. A transaction that also wrote to g0 is unknown on both, as promised.

Promises broken: docs/reference/guarantees.md: "Once the group's ranges are restored, an earlier commit that the backup lacks has the status `OutcomeUnknown`"; docs/operate/backups.md,
"every one that committed between the backup and the loss"; and P27, one answer on any router.

Cause: `mark_outcomes` in crates/router/src/admin/outcomes.rs marks only what the surviving ledgers list. A commit that only the lost group had gets no mark,
so `confirm_commit` lets the router answer from its memory."""
import contextlib

import pymongo
from bson import Int64

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import Cluster, run
from _losses import lose, settled_status
from _outages import one_warehouse_each

WAREHOUSES = [1, 0] if IS_CONTROL else [1, 1]


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        one_warehouse_each(client, "freight.pallets", groups=2)
        pallets = client.freight.pallets
        pallets.insert_one({"warehouse": 1})
        backup = back_up(cluster)
        session = client.start_session()
        session.with_transaction(lambda it: [pallets.insert_one({"warehouse": place, "new": True}, session=it) for place in WAREHOUSES])
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        lose(cluster, client, "g1", stack)
        done = restore(cluster, backup, "--lost-group", "g1")
        assert done.returncode == 0, last_line(done)
        left = pallets.count_documents({"new": True})
        statuses = [settled_status(pymongo.MongoClient(*router), lsid, number) for router in sorted(client.nodes)]
        return left < 2 and "committed" in statuses, f"{left} of its 2 writes are left after the restore, and the routers say {statuses}"


run(finding)
