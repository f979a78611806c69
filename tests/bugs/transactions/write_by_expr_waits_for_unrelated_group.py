"""A retryable write that narrows the shard key only by `$expr` waits, for some sessions, for a group that it cannot match in, against the
README's fifth promise. So does one whose filter is malformed. This is what is left of `writes_need_an_unrelated_group`.

Cause: every copy must pick the same group for the receipt. `$$NOW` differs between copies, and the router no longer knows whether an
expression named it, so it ignores them all (`Route::receipt_home`)."""
from _cluster import Cluster, run
from _outages import PATIENCE_S, electing, is_served, require_served, through

SESSIONS = 200


def finding():
    with Cluster(groups=3, cache_mib=128) as cluster:
        client = through(cluster)
        stock = client.freight.stock
        client.admin.command("shardCollection", "freight.stock", key={"warehouse": "hashed"})
        (owner,) = client.freight.command("locate", "stock", keys=[{"warehouse": 0}])["groups"]
        stock.insert_one({"warehouse": 0, "count": 0})
        by_expr, sessions = {"$expr": {"$eq": ["$warehouse", 0]}}, [client.start_session() for _ in range(SESSIONS)]

        with electing(cluster, "g1" if owner == "g0" else "g0"):
            require_served(lambda: stock.find_one(by_expr), "a read by the same filter")
            for session in sessions:
                if not is_served(lambda: stock.update_one(by_expr, {"$inc": {"count": 1}}, session=session)):
                    return True, f"a write by $expr waited over {PATIENCE_S} s for a group that it cannot match in"
        return False, f"{SESSIONS} sessions' writes were served"


run(finding)
