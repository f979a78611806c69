"""A retryable write without the shard key changes a document in one group, and keeps its receipt in another. The collection is renamed. The receipt's
group loses all its disks, its loss is accepted, and the old name is given a new collection. A retry then runs in that one too.

Cause: only a write that searched was checked against the numbers from before a loss (now crates/router/src/write/after_loss.rs). Under the
new collection's route this one went straight to a group. It takes a client that goes on retrying until an operator has accepted the loss."""
import contextlib

from bson import Int64
from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _losses import OUTCOME_UNKNOWN, lose
from _outages import one_warehouse_each, through

# Each session has its receipt in one of the two groups, at random.
SESSIONS = 40


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        client = through(cluster, timeoutMS=60_000)
        one_warehouse_each(client, "freight.pallets", groups=2)
        sessions = [client.start_session() for _ in range(SESSIONS)]

        def stock():
            client.freight.pallets.insert_many([{"warehouse": 0, "label": label, "scans": 0} for label in range(SESSIONS)])

        def scan_each(excused=None):
            for label, session in enumerate(sessions):
                update = {"q": {"warehouse": {"$in": [0, 1]}, "label": label}, "u": {"$inc": {"scans": 1}}}
                try:
                    client.freight.command("update", "pallets", updates=[update], txnNumber=Int64(1000), session=session)
                except OperationFailure as error:
                    if error.code != excused or error.has_error_label("RetryableWriteError"):
                        raise

        stock()
        scan_each()
        client.freight.pallets.rename("shipped")
        lose(cluster, client, "g1", stack)
        stock()
        scan_each(excused=OUTCOME_UNKNOWN)
        assert client.freight.shipped.count_documents({"scans": 1}) == SESSIONS
        twice = client.freight.pallets.count_documents({"scans": 1})
        return twice > 0, f"{twice} of {SESSIONS} writes were applied both in the renamed collection and in the new one"


run(finding)
