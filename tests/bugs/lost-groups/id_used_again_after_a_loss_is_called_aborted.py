"""A transaction commits in a cluster with one data group. That loses all its disks, and its loss is accepted, so the status is unknown, as it should be.
The client then sends a statement, or an abort with no recovery token, under the same ID. Now the status is `aborted`. No stock driver does this.

Cause: the seats were lost too, so the new ones take the first claim that they hear for the ID's first use (`Run` in crates/protocol/src/claim.rs)."""
import contextlib

from bson import Int64
from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _losses import lose, settled_status
from _outages import through

IN_TRANSACTION = {"txnNumber": Int64(1000), "autocommit": False}


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        client = through(cluster, timeoutMS=60_000)
        client.freight.create_collection("pallets")
        sessions = {"a statement": client.start_session(), "an abort": client.start_session()}

        def begin(session):
            client.freight.command("insert", "pallets", documents=[{}], startTransaction=True, session=session, **IN_TRANSACTION)

        def statuses():
            return {sent: settled_status(client, it.session_id, IN_TRANSACTION["txnNumber"]) for sent, it in sessions.items()}

        for session in sessions.values():
            begin(session)
            client.admin.command("commitTransaction", session=session, **IN_TRANSACTION)
        assert set(statuses().values()) == {"committed"}

        lose(cluster, client, "g0", stack)
        # A router that ran them remembers.
        cluster.cli("restart", cluster.routers()[0]["name"])
        assert set(statuses().values()) == {"unknown"}
        with contextlib.suppress(OperationFailure):
            begin(sessions["a statement"])
        with contextlib.suppress(OperationFailure):
            client.admin.command("abortTransaction", session=sessions["an abort"], **IN_TRANSACTION)
        after = statuses()
        return "aborted" in after.values(), ", and ".join(f"after {sent} a commit is called {it}" for sent, it in after.items())


run(finding)
