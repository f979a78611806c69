"""An upgrade from 0.3.0 turns statuses that were `aborted` into `OutcomeUnknown`, in a cluster that has ever lost a group.

Under 0.3.0 a group is lost, and that is accepted. Afterwards a session aborts one transaction and commits the next, and the first one's status is
`aborted`. A restart into this build follows, with no further loss. The same status now fails with `OutcomeUnknown`, also once the upgrade is
finalised. The control leaves out the loss. WAYBILL_OLD names the old build; without it the script cannot tell.

Promise broken (docs/reference/guarantees.md): P4, that the answer never changes, unless a loss is accepted or a restore replaces collections.

Cause: `is_known_aborted` (crates/router/src/commit/status.rs) wants the bit `aborted`, which 0.3.0 never stored, and `find_silent_witness`
(crates/router/src/commit/witnesses.rs) is true of any cluster that has had format 30. So the old loss puts every such ID in doubt."""
import contextlib

from bson import Int64

from _by_hand import Session, is_applied
from _cluster import BINARY, run
from _fates import IS_CONTROL, insert
from _losses import lose, settled_status
from _members import await_caught_up
from _outages import one_warehouse_each, through
from _upgrades import OLD, old_cluster, stop_and_start


def finding():
    with old_cluster(groups=3, cache_mib=64) as cluster:
        cluster.binary = OLD
        client, session = through(cluster), Session(cluster)
        one_warehouse_each(client, "freight.pallets")
        if not IS_CONTROL:
            with contextlib.ExitStack() as stack:
                lose(cluster, client, "g2", stack)
            for node in cluster.nodes("g2"):
                cluster.cli("start", node["name"])
            await_caught_up(cluster, *cluster.nodes("g2"))
        for number, verb in ((1, "abort"), (2, "commit")):
            session.number = Int64(number)
            assert is_applied(session.start(0, "freight", insert(0, "transaction"))) and session.end(0, verb)["ok"] == 1
        assert settled_status(client, session.lsid, Int64(1)) == "aborted"
        client.close()
        cluster.binary = BINARY
        stop_and_start(cluster)
        cluster.cli("finalize")
        status = settled_status(through(cluster), session.lsid, Int64(1))
        return status != "aborted", f"a status that was aborted before the upgrade is {status} after it"


run(finding)
