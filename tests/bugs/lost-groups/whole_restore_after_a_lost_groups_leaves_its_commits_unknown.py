"""After `restore --lost-group` from one backup, a whole `restore --drop` of a later one does not call that backup's transactions `committed`.

A transfer commits between two backups. A group is lost, and put back from the first, so the transfer is rightly unknown. The operator then restores everything from the second,
"to have every transaction whole instead". The transfer is whole, and in that backup, but stays `OutcomeUnknown`.

Promise broken: P108, that a restored cluster calls the backup's transactions `committed`.

Cause: the mark that `mark_erased` in crates/router/src/replays/erasure.rs made for the first restore outweighs the second one's certain outcome."""
import contextlib

from bson import Int64

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import Cluster, run
from _losses import lose, settled_status
from _outages import one_warehouse_each


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        one_warehouse_each(client, "freight.pallets", groups=2)
        pallets, session = client.freight.pallets, client.start_session()
        first = back_up(cluster, "first")
        session.with_transaction(lambda it: [pallets.insert_one({"warehouse": place}, session=it) for place in (0, 1)])
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        second = back_up(cluster, "second")
        lose(cluster, client, "g1", stack)
        if not IS_CONTROL:
            assert restore(cluster, first, "--lost-group", "g1").returncode == 0
        done = restore(cluster, second, "--drop")
        assert done.returncode == 0 and pallets.count_documents({}) == 2, last_line(done)
        status = settled_status(client, lsid, number)
        return status != "committed", f"the transaction is whole, and in the backup that was restored last; its status is {status}"


run(finding)
