"""A whole `restore --drop` erases every write of a transaction, and its status stays `committed`, if a copy had been restored before that backup was taken.

A transaction writes a shipment and its invoice in g1, before Tuesday's backup. g1 is lost. The operator restores a copy of a third collection to look at it, and Wednesday's
backup is taken, without the transaction. `--lost-group` then brings the transaction back, and it is rightly `committed`. Later, Wednesday's backup is restored in full.

Promise: P108, that commits erased by `--drop` become `OutcomeUnknown`.

Cause: after a loss, a partial restore stores its backup's commits as `spared` (`send` in crates/backup/src/backup/outcomes.rs). That is meant for that one restore, but the next
backup carries those documents, and `send` gives them its own name. `committed_in` (crates/router/src/replays/erasure.rs) then takes them for commits that this backup
has, so they are not marked. `mark_partial` leaves the same documents before `--lost-group` has put anything back.

With CONTROL=1 the copy's restore is only checked. Release 0.3.0 gives the same answer.
"""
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

        def must_restore(*options):
            done = restore(cluster, *options)
            assert done.returncode == 0, last_line(done)

        client = cluster.client()
        for name in NAMES:
            one_warehouse_each(client, f"freight.{name}", groups=2)
        session = client.start_session()
        session.with_transaction(lambda it: [client.freight[name].insert_one({"_id": 1, "warehouse": 1}, session=it) for name in NAMES])
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        client.freight.depots.insert_one({})
        tuesday = back_up(cluster, "tuesday")
        for router in cluster.routers():
            kill(cluster, router)
            cluster.cli("start", router["name"])
        client = cluster.client()
        lose(cluster, client, "g1", stack)
        must_restore(tuesday, "--collection", "freight.depots", "--rename", "freight.depots=freight.before", *["--check"] * IS_CONTROL)
        wednesday = back_up(cluster, "wednesday")
        must_restore(tuesday, "--lost-group", "g1")
        must_restore(wednesday, "--drop")
        kept, status = sum(client.freight[name].count_documents({}) for name in NAMES), settled_status(client, lsid, number)
        return status == "committed" and kept < 2, f"{kept} of its 2 writes are left, and its status is {status}"


run(finding)
