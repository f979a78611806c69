"""An ordered, retryable batch fails at its first write, for its `let`. A late copy can evaluate that, and applies the second.

Cause: the first write can match no shard key, so its receipt went to any group that answered, and an election sent the late copy
to another (`receipt_home` in crates/router/src/write/op.rs)."""
import time

from bson import DatetimeMS

from _by_hand import Session
from _cluster import Cluster, run
from _late_messages import Background
from _outages import electing, one_warehouse_each, through


def batch(deadline):
    """It fails until then."""
    step = {"$divide": [1, {"$cond": [{"$lt": ["$$NOW", DatetimeMS(int(1000 * deadline))]}, 0, 1]}]}
    deletes = [{"q": {"warehouse": {"$in": []}}, "limit": 1}, {"q": {"warehouse": 1}, "limit": 1}]
    return {"delete": "pallets", "deletes": deletes, "let": {"step": step}}


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        client = through(cluster, timeoutMS=60_000)
        one_warehouse_each(client, "freight.pallets", groups=2)
        client.freight.pallets.insert_one({"warehouse": 1})
        session = Session(cluster)
        session.gossip = {"$clusterTime": client.admin.command("ping")["$clusterTime"]}
        deadline = time.time() + 5
        first = session.numbered(0, "freight", batch(deadline))
        assert [error["index"] for error in first.get("writeErrors", [])] == [0], first
        time.sleep(max(0, deadline + 0.5 - time.time()))
        with electing(cluster, "g0"):
            late = Background(lambda: session.numbered(0, "freight", batch(deadline)))
            late.join(3)
        assert late.outcome()["ok"], late.outcome()
        deleted = 1 - client.freight.pallets.count_documents({})
        return deleted > 0, f"the batch had stopped at its first write, and a late copy deleted {deleted}"


run(finding)
