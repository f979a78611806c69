"""Going back to the moment before a mistaken `restore --drop` brings every document back, but every commit that it had erased stays unknown, however old.

A transaction commits after Monday's backup, and before the archive's base. Later, Monday's backup is restored over the cluster by mistake. The operator restores the archive into a new
cluster, to the last moment before that. The transaction is whole there, and its status is `OutcomeUnknown`. There is no fault.

Promise: P108; "a transaction or retryable write from before the restored time is `committed`" (docs/operate/continuous-backup.md). Its exceptions are only from within seconds of that time.

Cause: `write_piece` (crates/backup/src/backup/archive/outcomes.rs) takes the first listing after the restored time. It doubts that listing's certain outcomes, since their restore
may have come later, but keeps its marks of erasure, which may have too.

With CONTROL=1 a segment is stored between that moment and the mistake. Release 0.3.0 has it too.
"""
from bson import Int64

from _backups import IS_CONTROL, Archiver, back_up, cluster_time, last_line, restore, spelled
from _cluster import Cluster, run
from _losses import settled_status


def must_restore(cluster, *options):
    done = restore(cluster, *options)
    assert done.returncode == 0, last_line(done)


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, Cluster(groups=1, port_offset=4, cache_mib=64) as other:
        client = cluster.client()
        client.freight.pallets.insert_one({"_id": 0})
        monday, session = back_up(cluster, "monday"), client.start_session()
        session.with_transaction(lambda it: client.freight.pallets.insert_one({"_id": 1}, session=it))
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        with Archiver(cluster, every_s=5) as archiver:
            archiver.await_segment()
            moment = cluster_time(client)
            if IS_CONTROL:
                archiver.await_segment()
            must_restore(cluster, monday, "--drop")
            archiver.await_time(cluster_time(client))
        must_restore(other, archiver.folder, "--to-time", spelled(moment))
        client = other.client()
        assert client.freight.pallets.count_documents({"_id": 1}) == 1
        status = settled_status(client, lsid, number)
        return status != "committed", f"its write is back, and it is {status}"


run(finding)
