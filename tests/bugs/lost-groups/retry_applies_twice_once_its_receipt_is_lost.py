"""A retryable write without the shard key changes a document in one group, and keeps its receipt in another. That one loses all its disks, is
formed again, and has its loss accepted. A retry then changes the document a second time, in the group that lost nothing.

Cause: the receipt is only in its home group (`receipt_home` in crates/router/src/write/op.rs), whose successor cannot tell a retry from a new write.
A driver's one retry comes long before an operator could accept the loss, so it takes a client that goes on retrying, as `timeoutMS` does."""
import contextlib
import shutil

from bson import Int64
from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _members import ByHand, command_of, flag, kill, require
from _outages import one_warehouse_each, through

# Each session has its receipt in one of the two groups, at random.
SESSIONS = 40
OUTCOME_UNKNOWN = 900_021


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        client = through(cluster, timeoutMS=60_000)
        one_warehouse_each(client, "freight.pallets", groups=2)
        (host,) = (shard["host"] for shard in client.admin.command("listShards")["shards"] if shard["_id"] == "g1")
        client.freight.pallets.insert_many([{"warehouse": 0, "label": label, "scans": 0} for label in range(SESSIONS)])
        sessions = [client.start_session() for _ in range(SESSIONS)]

        def scan_each(excused=None):
            for label, session in enumerate(sessions):
                update = {"q": {"warehouse": {"$in": [0, 1]}, "label": label}, "u": {"$inc": {"scans": 1}}}
                try:
                    client.freight.command("update", "pallets", updates=[update], txnNumber=Int64(1000), session=session)
                except OperationFailure as error:
                    if error.code != excused or error.has_error_label("RetryableWriteError"):
                        raise

        scan_each()
        nodes = cluster.nodes("g1")
        lost = [command_of(node) for node in nodes]
        kill(cluster, *nodes)
        for command in lost:
            shutil.rmtree(flag(command, "--data-dir"))
        started = [stack.enter_context(ByHand(command + ["--new-group"])) for command in lost]
        require(lambda: all(node.is_ready() for node in started), "the group to serve again")
        client.admin.command("addShard", host, acceptDataLoss=True)
        scan_each(excused=OUTCOME_UNKNOWN)
        twice = client.freight.pallets.count_documents({"scans": {"$gt": 1}})
        return twice > 0, f"{twice} of {SESSIONS} writes were applied twice in the group that kept its disks"


run(finding)
