"""One router's clock is 50 ms ahead, which docs/operate/deploying.md allows. Driver A writes through it, and is acknowledged. Only then does
driver B write in another group, through the other router. A transaction that begins there after both sees B's write without A's.

docs/reference/guarantees.md admits that a transaction can miss A's write, but says that a read which "begins after both sees both".

Cause: a transaction takes its snapshot from its router's clock (crates/router/src/transaction/session.rs `open`). That has heard from
the groups of three seats since the transaction began, but not always from A's. Needs libfaketime."""
import time

from _cluster import Cluster, run
from _fast_clocks import restart_ahead
from _outages import one_warehouse_each, through

GROUPS = 5
ROUNDS = 200


def finding():
    with Cluster(groups=GROUPS, cache_mib=128) as cluster:
        restart_ahead(cluster, cluster.routers()[0])
        first, second, reader = through(cluster, 0), through(cluster, 1), through(cluster, 1)
        one_warehouse_each(second, "freight.steps", GROUPS)
        second.freight.steps.insert_many([{"warehouse": warehouse, "round": 0} for warehouse in (0, 1)])
        time.sleep(1)

        def both(session):
            return [reader.freight.steps.find_one({"warehouse": warehouse}, session=session) for warehouse in (1, 0)]

        inverted = 0
        for round in range(1, ROUNDS + 1):
            first.freight.steps.update_one({"warehouse": 0}, {"$set": {"round": round}})
            second.freight.steps.update_one({"warehouse": 1}, {"$set": {"round": round}})
            with reader.start_session() as session:
                later, earlier = session.with_transaction(both)
            inverted += later["round"] > earlier["round"]
            time.sleep(0.005)
        return inverted > 0, f"{inverted} of {ROUNDS} transactions that began after both writes saw the later without the earlier"


run(finding)
