"""Once the collection that a loss emptied has been replaced by an older copy, later backups call half of a transaction `committed`.

After Monday's backup, a transaction writes a shipment in g0 and its invoice in g1. g1 is lost. The operator restores Monday's invoices under another name,
and renames that over the emptied collection. Tuesday's backup is taken, and later restored. It has the shipment without the invoice, and says `committed`.
This is backup_between_a_loss_and_its_repair_calls_half_committed.py again: no client ever deleted that invoice, and `--lost-group` has never run.

Promises: P108, and docs/operate/backups.md: `OutcomeUnknown` "for any transaction from before a loss, if the backup was taken before the repair".

Cause: since 014d3898, `has_unrepaired_loss` (crates/router/src/ddl/lost_ranges.rs) ignores a collection that no longer exists, since "a restore that replaces one marks
whatever it leaves in part". Only `restore --drop` does. A rename, `$out`, `import --drop`, or a drop followed by `restore --collection` marks nothing.

With CONTROL=1 the copy is not renamed. Release 0.3.0 has it too; e60f73c3 did not.
"""
import contextlib

from bson import Int64

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import Cluster, run
from _losses import lose, settled_status

HOMES = {"shipments": "g0", "invoices": "g1"}


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:

        def must_restore(*options):
            done = restore(cluster, *options)
            assert done.returncode == 0, last_line(done)

        client = cluster.client()
        for name, group in HOMES.items():
            client.freight[name].insert_one({"_id": 0})
            client.admin.command("moveCollection", f"freight.{name}", toShard=group)
        monday, session = back_up(cluster, "monday"), client.start_session()
        session.with_transaction(lambda it: [client.freight[name].insert_one({"_id": 1}, session=it) for name in HOMES])
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        lose(cluster, client, "g1", stack)
        must_restore(monday, "--collection", "freight.invoices", "--rename", "freight.invoices=freight.mondays")
        if not IS_CONTROL:
            client.freight.mondays.rename("invoices", dropTarget=True)
        must_restore(back_up(cluster, "tuesday"), "--drop")
        kept, status = sum(client.freight[name].count_documents({"_id": 1}) for name in HOMES), settled_status(client, lsid, number)
        return status != "unknown" and kept == 1, f"{kept} of its 2 writes are in the restored backup, and its status is {status}"


run(finding)
