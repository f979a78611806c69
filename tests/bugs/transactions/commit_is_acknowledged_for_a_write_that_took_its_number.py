"""A retryable write takes the number of an open transaction, in one of that transaction's groups, while the other groups are stopped.
The transaction aborts. Its commit, sent to another router, is acknowledged all the same. No stock driver uses a number twice.

This breaks docs/reference/guarantees.md: "A number is for one run", and an acknowledged commit has none of its writes.

Cause: it follows from retryable_write_takes_a_number_without_its_seats.py. A group kept one bit for a number that has committed, whether
a write or a transaction used it, and gave that as its vote (`vote_cast` in crates/shard/src/commit.rs)."""
import os
import signal

from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _outages import one_warehouse_each, through

GROUPS = 3


def insert(warehouse, by):
    return {"insert": "pallets", "documents": [{"warehouse": warehouse, "by": by}]}


def finding():
    with Cluster(groups=GROUPS, cache_mib=128) as cluster:
        client = through(cluster, 1)
        one_warehouse_each(client, "freight.pallets", GROUPS)
        session = Session(cluster)
        session.gossip = {"$clusterTime": client.freight.command("find", "pallets")["$clusterTime"]}
        absent = cluster.nodes("g2")
        for node in absent:
            os.kill(node["pid"], signal.SIGKILL)
        assert is_applied(session.start(0, "freight", insert(0, "transaction")))
        for node in absent:
            cluster.cli("start", node["name"])
        client.freight.pallets.insert_one({"warehouse": 2})
        stopped = [node["pid"] for group in ("g0", "g1") for node in cluster.nodes(group)]
        try:
            for pid in stopped:
                os.kill(pid, signal.SIGSTOP)
            if not is_applied(session.numbered(1, "freight", insert(2, "write"))):
                return False, "the retryable write was refused"
        finally:
            for pid in stopped:
                os.kill(pid, signal.SIGCONT)
        reply = session.end(1, "commit")
        found = client.freight.pallets.count_documents({"by": "transaction"})
        return reply["ok"] == 1 and not found, f"the commit got {reply.get('codeName', 'ok')}, and {found} of its 1 document is there"


run(finding)
