"""Long after a loss, a router that is cut off fails a new transaction's statement with `OutcomeUnknown` and no label, so `with_transaction` gives up.

A cluster once had a router killed, and lost its only group. The operator has even run `forgetUnknownOutcomes`. A new session's transaction is open when its
router stops hearing from the nodes for a few seconds. Its next statement is told that the transaction "may have committed in a group that has been lost",
though no commit was ever sent. It should get `HostUnreachable` with `TransientTransactionError`, and be run again.

Promises: P36, that drivers leave such a router; P34, that unprepared transactions rerun; "New sessions and transactions are served" (docs/reference/guarantees.md).

Cause: `confirm_rerun` (crates/wire/src/commands/sessions.rs) passes every advice to rerun through `check_not_put_back` (crates/router/src/replays/put_back.rs),
which must ask a group, and gives `lost_outcome` if it cannot. A router that is cut off never can. It takes no notice of `forgetUnknownOutcomes`, so this has no end.

With CONTROL=1 no router is killed before the loss.
"""
import contextlib

from pymongo.errors import OperationFailure

from _cluster import Cluster, paused, run
from _fates import IS_CONTROL
from _losses import OUTCOME_UNKNOWN, lose
from _members import await_caught_up, kill
from _outages import through


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client, router, runs = through(cluster, 1), cluster.routers()[0], []
        pallets = client.freight.pallets
        through(cluster, 0).freight.pallets.insert_one({})
        if not IS_CONTROL:
            kill(cluster, router)
            cluster.cli("start", router["name"])
        with contextlib.ExitStack() as stack:
            lose(cluster, client, "g0", stack)
        for node in cluster.nodes("g0"):
            cluster.cli("start", node["name"])
        await_caught_up(cluster, *cluster.nodes("g0"))
        client.admin.command("forgetUnknownOutcomes")
        pids = [node["pid"] for group in ("g0", "catalog") for node in cluster.nodes(group)]

        def body(session):
            runs.append(pallets.insert_one({}, session=session))
            with paused(pids if len(runs) == 1 else []):
                pallets.find_one({}, session=session)

        with client.start_session() as session:
            session.with_transaction(lambda it: pallets.insert_one({}, session=it))
            try:
                session.with_transaction(body)
            except OperationFailure as error:
                assert error.code == OUTCOME_UNKNOWN, error
                return True, f"with_transaction gave up before any commit: {error.details['errmsg']}"
        return False, f"it committed at run {len(runs)}"


run(finding)
