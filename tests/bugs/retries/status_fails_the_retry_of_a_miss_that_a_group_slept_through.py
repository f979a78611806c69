"""A retryable update in a missing collection matches nothing while one group elects. After the election its status is `committed`,
and a retry then gets `TransactionTooOld`.

Cause: that group has no record of the miss, so the question makes it refuse the number. A write to a missing collection needed
every group that answers (`spread` in crates/router/src/write/missing.rs)."""
import time

from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _outages import electing, one_warehouse_each, through


def finding():
    with Cluster(groups=3, cache_mib=128) as cluster:
        clients = [through(cluster, router) for router in (0, 1)]
        one_warehouse_each(clients[0], "freight.stock")
        session, command = Session(cluster), {"update": "pallets", "updates": [{"q": {"_id": 1}, "u": {"$inc": {"count": 1}}}]}
        session.send(0, "admin", {"ping": 1})
        with electing(cluster, "g1"):
            # Long enough for the router to know that g1 has no primary.
            time.sleep(2.5)
            first = session.numbered(0, "freight", command)
        # Until both routers can reach that group again.
        [list(client.freight.stock.find()) for client in clients]
        if not is_applied(first) or (status := session.status(1)) != "committed":
            raise RuntimeError(f"the write did not commit: {first}")
        time.sleep(1)
        retry = session.numbered(0, "freight", command)
        return not is_applied(retry), f"the retry of a write that is {status} got {retry.get('codeName') or retry.get('n')}"


run(finding)
