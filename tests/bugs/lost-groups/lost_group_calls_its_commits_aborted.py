"""Transactions commit in one group, and their range then moves to another. The first loses all its disks, is formed again, and has its loss
accepted. `transactionStatus` then says `aborted` of a transaction that it had called committed, and whose write is still there.

Cause: only a transaction's own groups record its commit, and a move passes on just each session's latest number (`summary` in
crates/shard/src/sessions.rs). The successor refuses any ID that it does not know, since an ID does not say whether it is from before the loss."""
import contextlib
import shutil

from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _members import ByHand, command_of, flag, kill, require
from _outages import one_warehouse_each, through

OUTCOME_UNKNOWN = 900_021


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        client = through(cluster, timeoutMS=60_000)
        one_warehouse_each(client, "freight.pallets", groups=2)
        (host,) = (shard["host"] for shard in client.admin.command("listShards")["shards"] if shard["_id"] == "g1")
        session = client.start_session()
        for label in (1, 2):
            with session.start_transaction():
                client.freight.pallets.insert_one({"warehouse": 1, "label": label}, session=session)
        client.admin.command("moveChunk", "freight.pallets", find={"warehouse": 1}, to="g0")
        question = {"transactionStatus": 1, "sessionId": session.session_id, "transactionNumber": session._transaction_id - 1}
        require(lambda: client.admin.command(question)["status"] == "committed", "the first to be called committed")

        nodes = cluster.nodes("g1")
        lost = [command_of(node) for node in nodes]
        kill(cluster, *nodes)
        for command in lost:
            shutil.rmtree(flag(command, "--data-dir"))
        started = [stack.enter_context(ByHand(command + ["--new-group"])) for command in lost]
        require(lambda: all(node.is_ready() for node in started), "the group to serve again")
        client.admin.command("addShard", host, acceptDataLoss=True)
        try:
            status = client.admin.command(question)["status"]
        except OperationFailure as error:
            if error.code != OUTCOME_UNKNOWN:
                raise
            status = "unknown"
        found = client.freight.pallets.count_documents({"label": 1})
        return status == "aborted" and found == 1, f"its status is {status}, and {found} of its 1 document is there"


run(finding)
