"""A retryable write and a transaction are sent with one session and number, to documents in different groups, and both take effect.
There is no fault. No stock driver uses a number twice.

This breaks docs/reference/guarantees.md: "A number is for one run", where "a retryable write shares the numbering". The status itself never changes.

Cause: only transactions claim their IDs (crates/router/src/transaction/claim.rs), and only the group that applied a retryable write
knows its number. For every such write to claim too would add a replication round to each, and make it need other groups than its own."""
from _by_hand import Session, is_applied
from _cluster import Cluster, run, shard_by_range


def insert(warehouse):
    return {"insert": "pallets", "documents": [{"warehouse": warehouse}]}


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        client = cluster.client()
        shard_by_range(client, "freight.pallets", "warehouse", 1)
        session = Session(cluster)
        session.gossip = {"$clusterTime": client.freight.command("find", "pallets")["$clusterTime"]}
        assert is_applied(session.start(0, "freight", insert(0))) and session.end(0, "commit")["ok"] == 1
        again = is_applied(session.numbered(1, "freight", insert(1)))
        pallets = client.freight.pallets.count_documents({})
        return pallets != 1, f"the retryable write was {'applied' if again else 'refused'}, and one ID left {pallets} pallets"


run(finding)
