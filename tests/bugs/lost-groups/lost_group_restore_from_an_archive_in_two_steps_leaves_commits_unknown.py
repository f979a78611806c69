"""Putting a lost group's documents back from an archive in two steps leaves every earlier commit unknown for good, though all of them are whole.

A transaction writes a shipment and its invoice in each of two groups. g1 is lost. The operator puts the urgent shipments back first, with `--collection`, and then
everything, from the same time. Both exit 0, and all four writes are there. The status, which was `committed` even after the loss, stays `OutcomeUnknown`.

Promises: P4 and P108; the backup's own commits are unknown only "while `--collection` ... leaves some of its documents out" (docs/operate/backups.md).

Cause: `confirm_repaired` in crates/backup/src/backup/outcomes.rs takes back only the marks that bear this backup's `name`, which is its manifest's sum. An archive
folds only the chosen collections, so the two runs have different manifests.

With CONTROL=1 it is done in one step."""
import contextlib

from bson import Int64

from _backups import IS_CONTROL, Archiver, cluster_time, restore, spelled
from _cluster import Cluster, run
from _losses import lose, settled_status
from _outages import one_warehouse_each

NAMES = ["shipments", "invoices"]


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        for name in NAMES:
            one_warehouse_each(client, f"freight.{name}", groups=2)
        session, documents = client.start_session(), [{"_id": n, "warehouse": n} for n in (0, 1)]
        session.with_transaction(lambda it: [client.freight[name].insert_many(documents, session=it) for name in NAMES])
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        with Archiver(cluster) as archiver:
            moment = cluster_time(client)
            archiver.await_time(moment)
        source = [archiver.folder, "--to-time", spelled(moment)]
        lose(cluster, client, "g1", stack)
        assert settled_status(client, lsid, number) == "committed"
        for choice in [[]] if IS_CONTROL else [["--collection", "freight.shipments"], []]:
            done = restore(cluster, *source, "--lost-group", "g1", *choice)
            assert done.returncode == 0, done.stdout
        assert [client.freight[name].count_documents({}) for name in NAMES] == [2, 2]
        status = settled_status(client, lsid, number)
        return status != "committed", f"all of the transaction's writes are back, and its status is {status}"


run(finding)
