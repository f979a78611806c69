"""A backup whose time is before a loss's repair, but which lists outcomes after it, restores half of a transaction as `committed`.

A transaction writes to g0 and g1, and g1 is lost. A backup picks its time, and is then held up, as by a pause or a slow link. `restore --lost-group` runs meanwhile.
The backup goes on, and exits 0 with the documents from before the repair. Once it is restored, half of the transaction is gone for good, and its status is `committed`.
This is backup_between_a_loss_and_its_repair_calls_half_committed.py again.

Promise: P108; a restored cluster calls `committed` those "whose writes it has" (docs/operate/backups.md).

Cause: `list_outcomes` (crates/router/src/admin/outcomes.rs) reads `Place::Inherited` and `has_unrepaired_loss` at the present, and not at the backup's time.
So it takes as certain what `confirm_repaired` has stored since.

With CONTROL=1 the backup ends before the repair begins. Release 0.3.0 has it too.
"""
import contextlib
import os
import subprocess

from bson import Int64

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import BINARY, Cluster, require, run
from _late_messages import Gate, Relay
from _losses import lose, settled_status
from _outages import one_warehouse_each

QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:

        def must_restore(*options):
            done = restore(cluster, *options)
            assert done.returncode == 0, last_line(done)

        client, gate = cluster.client(), Gate()
        one_warehouse_each(client, "freight.pallets", groups=2)
        pallets, session = client.freight.pallets, client.start_session()
        session.with_transaction(lambda it: pallets.insert_many([{"_id": n, "warehouse": n} for n in (0, 1)], session=it))
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        before, between = back_up(cluster, "before"), os.path.join(cluster.temp, "between")
        lose(cluster, client, "g1", stack)

        link = Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        gate.shut_at(b"listOutcomes", b"atClusterTime")
        backup = subprocess.Popen([BINARY, "backup", "--uri", f"mongodb://{link.address}/", "--out", between], **QUIET)
        stack.callback(backup.kill)
        require(gate.has_shut.is_set, "the backup to pick its time")
        if not IS_CONTROL:
            must_restore(before, "--lost-group", "g1")
        gate.open()
        if backup.wait(60) != 0:
            return False, "the backup was refused"
        if IS_CONTROL:
            must_restore(before, "--lost-group", "g1")

        must_restore(between, "--drop")
        count, status = pallets.count_documents({}), settled_status(client, lsid, number)
        return status == "aborted" or status == "committed" and count < 2, f"{count} of its 2 writes are there, and it is {status}"


run(finding)
