"""A retryable update has a `let` that can be evaluated only until some date. It is applied before then, and retried afterwards. The retry gets
that error, with no label, in place of the first reply.

Cause: each copy evaluates its `let` with its own `$$NOW`, before anything looks for a receipt."""
import time

from bson import DatetimeMS

from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _outages import through


def scan_until(deadline):
    is_early = {"$lt": ["$$NOW", DatetimeMS(int(1000 * deadline))]}
    update = {"q": {"_id": 1}, "u": [{"$set": {"scans": {"$add": ["$scans", "$$step"]}}}]}
    return {"update": "pallets", "updates": [update], "let": {"step": {"$divide": [1, {"$cond": [is_early, 1, 0]}]}}}


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster:
        db = through(cluster, timeoutMS=60_000).freight
        gossip = {"$clusterTime": db.command("insert", "pallets", documents=[{"_id": 1, "scans": 0}])["$clusterTime"]}
        for margin_s in (1, 4, 16):
            session, deadline = Session(cluster), time.time() + margin_s
            session.gossip = gossip
            if is_applied(session.numbered(0, "freight", scan_until(deadline))):
                break
        assert db.pallets.find_one()["scans"] == 1
        time.sleep(max(0, deadline + 0.5 - time.time()))
        retry = session.numbered(0, "freight", scan_until(deadline))
        return not is_applied(retry), f"the update was applied, and its retry was told: {retry.get('errmsg') or retry.get('writeErrors', 'ok')}"


run(finding)
