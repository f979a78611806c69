"""A router that has not used a range since it moved waits for the election of the group that it left, against the README's fifth promise.

Cause: only the group that a route leads to could say that the route is stale (crates/router/src/routing/ask.rs)."""
from _cluster import Cluster, run
from _outages import PATIENCE_S, electing, is_served, one_warehouse_each, through


def finding():
    with Cluster(groups=3, cache_mib=128) as cluster:
        operator, application = through(cluster, 0), through(cluster, 1)
        stock = application.freight.stock
        one_warehouse_each(operator, "freight.stock")
        stock.insert_one({"warehouse": 0, "count": 0})

        def add(session=None):
            stock.update_one({"warehouse": 0}, {"$inc": {"count": 1}}, session=session)

        def transact():
            with application.start_session() as session:
                session.with_transaction(add)

        requests = {"a read": lambda: stock.find_one({"warehouse": 0}), "a write": add, "a transaction": transact}
        for number, (what, request) in enumerate(requests.items()):
            operator.admin.command("moveChunk", "freight.stock", find={"warehouse": 0}, to=f"g{(number + 1) % 3}")
            with electing(cluster, f"g{number}"):
                if not is_served(request):
                    return True, f"{what} waited over {PATIENCE_S} s for the group that its range had left"
            list(stock.find())
        if (count := stock.find_one()["count"]) != 2:
            return True, f"two increments gave {count}"
        return False, "all were served by the range's new group"


run(finding)
