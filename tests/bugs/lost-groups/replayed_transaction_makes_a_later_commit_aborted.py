"""After the only group is lost, late copies of one old transaction make the session's later, acknowledged commits `aborted`.

A session commits transactions 1 and 2. Its router is killed, and the cluster's only group is lost. Late copies of transaction 1's statement and commit
then arrive; it only read. Nothing more is ever sent under number 2, yet its status is `aborted`. The control leaves out the copies, and it is unknown.

Promise broken (docs/reference/guarantees.md): P4, and that `OutcomeUnknown` is the status of an ID that may have committed only in the lost group.
journal/decisions/routers-as-witnesses.md foresees it, in its last paragraph.

Cause: with a silent witness, `may_precede_loss_of_claim_replicas` (crates/router/src/commit/loss_watermarks.rs) takes every number above
`first_commit_since_loss` to be new. That is no proof, since that commit may be a copy."""
import contextlib
import time

from bson import Int64

from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _fates import IS_CONTROL, insert
from _losses import lose, settled_status
from _members import kill
from _outages import through

STATEMENTS = {1: {"find": "pallets"}, 2: insert(0, "transaction")}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client, session, router = through(cluster, 1), Session(cluster), cluster.routers()[0]
        client.freight.pallets.insert_one({})

        def commits(number):
            session.number = Int64(number)
            return is_applied(session.start(0, "freight", STATEMENTS[number])) and session.end(0, "commit")["ok"] == 1

        assert commits(1) and commits(2)
        kill(cluster, router)
        cluster.cli("start", router["name"])
        lose(cluster, client, "g0", stack)
        through(cluster, 0).freight.pallets.insert_one({})
        if not IS_CONTROL:
            commits(1)
        time.sleep(2)
        status = settled_status(client, session.lsid, Int64(2))
        return status == "aborted", f"the status of the acknowledged commit is {status}"


run(finding)
