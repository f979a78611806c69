"""While a router still runs 0.3.0, this build's `restore --collection --drop` makes every commit from before the backup unknown, though it erases none of them.

An upgrade may restart its processes in any order, so the operator's tool can be newer than a router. A transaction writes a pallet, and a backup is taken. One other collection
is restored from it. The transaction is whole, but its status goes from `committed` to `OutcomeUnknown`, and stays so after the upgrade.

Promises: P27, that a status never changes, and P108: only a commit "which the backup lacks becomes unknown" (docs/operate/backups.md).

Cause: since f3d8df92, a partial restore sends the backup's commits with `certain: false` and `spared: true` (crates/backup/src/backup/outcomes.rs).
A router of 0.3.0 does not know `spared`, so its `markErasedOutcomes` finds none of them in the backup.

With CONTROL=1 the cluster is restarted into this build before the restore. The tool of 0.3.0 leaves the status as it is.
Such a router can also leave `committed` on what a restore erases, so the restore must now refuse it.
"""
from bson import Int64

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import run
from _losses import settled_status
from _upgrades import old_cluster, stop_and_start


def finding():
    with old_cluster(groups=1, cache_mib=64) as cluster:
        freight = cluster.client().freight
        freight.depots.insert_one({})
        session = freight.client.start_session()
        session.with_transaction(lambda it: freight.pallets.insert_one({}, session=it))
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        backup = back_up(cluster)
        if IS_CONTROL:
            stop_and_start(cluster)
        done = restore(cluster, backup, "--collection", "freight.depots", "--drop")
        if not IS_CONTROL:
            stop_and_start(cluster)
        status = settled_status(cluster.client(), lsid, number)
        assert freight.pallets.count_documents({}) == 1
        is_let_through = not IS_CONTROL and "nothing was changed" not in done.stdout
        line = f"the restore exited {done.returncode} ({last_line(done)}), and a commit that the backup has is {status}"
        return status != "committed" or is_let_through, line


run(finding)
