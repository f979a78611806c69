"""A transaction commits while one group of three is down. That returns, the other two stop, and a retryable write is sent to it under
the same session and number. Both take effect. Java's client `bulkWrite` can use a number twice.

This breaks docs/reference/guarantees.md: "A number is for one run". The status itself never changes.

Cause: a retryable write goes on if three of its session's seats cannot rule (crates/router/src/transaction/claim.rs), since it must be
served while other groups elect. journal/bugs/retries/bug-retryable_write_takes_a_transactions_number.md shows that no design can do both."""
import os
import signal

from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _outages import one_warehouse_each, through

GROUPS = 3


def insert(warehouse):
    return {"insert": "pallets", "documents": [{"warehouse": warehouse}]}


def finding():
    with Cluster(groups=GROUPS, cache_mib=128) as cluster:
        client = through(cluster, 1)
        one_warehouse_each(client, "freight.pallets", GROUPS)
        session = Session(cluster)
        session.gossip = {"$clusterTime": client.freight.command("find", "pallets")["$clusterTime"]}
        absent = cluster.nodes("g2")
        for node in absent:
            os.kill(node["pid"], signal.SIGKILL)
        assert is_applied(session.start(0, "freight", insert(0))) and session.end(0, "commit")["ok"] == 1
        for node in absent:
            cluster.cli("start", node["name"])
        client.freight.pallets.insert_one({"warehouse": 2})
        stopped = [node["pid"] for group in ("g0", "g1") for node in cluster.nodes(group)]
        try:
            for pid in stopped:
                os.kill(pid, signal.SIGSTOP)
            again = is_applied(session.numbered(1, "freight", insert(2)))
        finally:
            for pid in stopped:
                os.kill(pid, signal.SIGCONT)
        return again, f"the retryable write was {'applied' if again else 'refused'}"


run(finding)
