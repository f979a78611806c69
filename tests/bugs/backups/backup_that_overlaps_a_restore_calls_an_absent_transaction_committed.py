"""A backup whose time is before a restore, but which lists outcomes after it, calls a transaction `committed` that it has none of.

The cluster has gone back to Monday's backup, so a transaction of Tuesday is erased, and its status is unknown. A scheduled backup picks its time, and is then held up, as by
a pause or a slow link. The operator restores Tuesday's backup meanwhile. The backup goes on, and exits 0 with Monday's documents. A cluster that is restored from it
lacks the transaction's write, and says `committed`. This is backup_that_overlaps_a_repair_calls_half_committed.py with a whole restore in place of the repair.

Promise: P108; a restored cluster calls `committed` those "whose writes it has" (docs/operate/backups.md).

Cause: `list_outcomes` (crates/router/src/admin/outcomes.rs) still reads `Place::Inherited` at the present; 8c488c0b moved only `has_unrepaired_loss` to the backup's time.
So it takes the certain outcomes that the restore has stored since, and misses the mark of erasure that the restore has taken back. The check for an unfinished restore is as of the backup's time.

With CONTROL=1 the backup ends before that restore begins. Release 0.3.0, which takes no mark back, says that the outcome is unknown.
"""
import contextlib
import os
import subprocess

from bson import Int64

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import BINARY, Cluster, require, run
from _late_messages import Gate, Relay
from _losses import settled_status

QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


def must_restore(cluster, *options):
    done = restore(cluster, *options)
    assert done.returncode == 0, last_line(done)


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client, gate = cluster.client(), Gate()
        client.freight.pallets.insert_one({"_id": 0})
        monday, session = back_up(cluster, "monday"), client.start_session()
        session.with_transaction(lambda it: client.freight.pallets.insert_one({"_id": 1}, session=it))
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        tuesday, between = back_up(cluster, "tuesday"), os.path.join(cluster.temp, "between")
        must_restore(cluster, monday, "--drop")

        link = Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        gate.shut_at(b"listOutcomes", b"atClusterTime")
        backup = subprocess.Popen([BINARY, "backup", "--uri", f"mongodb://{link.address}/", "--out", between], **QUIET)
        stack.callback(backup.kill)
        require(gate.has_shut.is_set, "the backup to pick its time")
        if not IS_CONTROL:
            must_restore(cluster, tuesday, "--drop")
        gate.open()
        if backup.wait(60) != 0:
            return False, "the backup was refused"
        if IS_CONTROL:
            must_restore(cluster, tuesday, "--drop")

        other = stack.enter_context(Cluster(groups=1, port_offset=4, cache_mib=64))
        must_restore(other, between)
        client = other.client()
        count, status = client.freight.pallets.count_documents({"_id": 1}), settled_status(client, lsid, number)
        return status == "committed" and not count, f"its write is {'there' if count else 'absent'}, and it is {status}"


run(finding)
