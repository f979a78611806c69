"""Once the catalog is below `disk_reserve_mib`, no transaction's status can settle as `aborted`, although nearly all of the reserve is left.

The catalog's disks have 200 MiB free, of a reserve of 256. A transaction writes to g0, and its client gives it up. Another client asks its status,
and gets error 14031, as it will until the catalog has room. In the control g0's disks are that full, in place of the catalog's, and the answer is `aborted`.

Promises broken: P4 and P46. docs/operate/runbooks.md (WaybillDiskFull) says that statuses settle while the reserve lasts, and docs/reference/limits.md that they
may take all but 32 MiB of it.

Cause: `add_fence` and `set_fence_bit` in crates/router/src/commit/status.rs write to the catalog without `with_reserve`, so they are refused
as any ordinary write is. It needs root; see _power.py."""
import os

from bson import Int64

from _cluster import require, run
from _outages import through
from _power import ClusterOnDisks

FULL = "g0" if os.environ.get("CONTROL") == "1" else "catalog"


def finding():
    with ClusterOnDisks(groups=1, cache_mib=64) as cluster:
        client = through(cluster)
        client.freight.pallets.insert_one({})
        session = client.start_session()
        session.start_transaction()
        client.freight.pallets.insert_one({}, session=session)
        for member in cluster.nodes(FULL):
            cluster.disks[member["name"]].fill(leaving_mib=200)
        require(lambda: cluster.primary(FULL)["refuses_writes"], f"{FULL} to refuse writes")
        question = {"transactionStatus": 1, "sessionId": session.session_id, "transactionNumber": Int64(session._transaction_id)}

        def ask():
            reply = through(cluster, 1).admin.command(dict(question), check=False)
            return reply.get("status") != "pending" and (reply.get("status") or reply["codeName"])

        answer = require(ask, "an answer")
        assert answer in ("aborted", "OutOfDiskSpace"), answer
        return answer != "aborted", f"with 200 MiB of its reserve left in {FULL}, the status was answered with {answer}"


run(finding)
