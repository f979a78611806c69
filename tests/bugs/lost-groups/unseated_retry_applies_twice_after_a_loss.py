"""A retryable write without the shard key is sent while the catalog and its document's group are down, so only the other group's seats hear of it.
They return, and it runs, with its receipt in that other group. That one loses all its disks, and its loss is accepted. A retry then changes the
document a second time, in the group that lost nothing.

Cause: a retry is refused after a loss only if a seat that is left had heard its claim (crates/router/src/transaction/old_numbers.rs), and a write
goes on without its seats after half a second (`claim_for_write` in claim.rs)."""
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from bson import Int64
from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _losses import OUTCOME_UNKNOWN, lose
from _members import kill
from _outages import one_warehouse_each, through

# Each session has its receipt in one of the two groups, at random.
SESSIONS = 40
OUTAGE_S = 2


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        client = through(cluster, timeoutMS=60_000)
        one_warehouse_each(client, "freight.pallets", groups=2)
        client.freight.pallets.insert_many([{"warehouse": 0, "label": label, "scans": 0} for label in range(SESSIONS)])
        sessions = [client.start_session() for _ in range(SESSIONS)]
        threads = stack.enter_context(ThreadPoolExecutor(SESSIONS))

        def scan(label):
            update = {"q": {"warehouse": {"$in": [0, 1]}, "label": label}, "u": {"$inc": {"scans": 1}}}
            client.freight.command("update", "pallets", updates=[update], txnNumber=Int64(1000), session=sessions[label])

        absent = cluster.nodes("g0") + cluster.nodes("catalog")
        kill(cluster, *absent)
        scans = threads.map(scan, range(SESSIONS))
        time.sleep(OUTAGE_S)
        for node in absent:
            cluster.cli("start", node["name"])
        list(scans)
        assert client.freight.pallets.count_documents({"scans": 1}) == SESSIONS

        lose(cluster, client, "g1", stack)
        for label in range(SESSIONS):
            try:
                scan(label)
            except OperationFailure as error:
                if error.code != OUTCOME_UNKNOWN:
                    raise
        twice = client.freight.pallets.count_documents({"scans": {"$gt": 1}})
        return twice > 0, f"{twice} of {SESSIONS} writes were applied twice in the group that kept its disks"


run(finding)
