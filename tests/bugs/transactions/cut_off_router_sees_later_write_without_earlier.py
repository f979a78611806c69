"""One group's clocks are 50 ms ahead, and one router is cut off from that group. Driver A writes there through the other router, and is
acknowledged. Only then does driver B write in another group, through the first. A transaction begins there after both, and reads B's
write. The cut heals, and it does not see A's.

docs/reference/guarantees.md says that a read which "begins after both sees both". The same can happen if the router has only just started.

Cause: a transaction takes its snapshot from its router's clock (crates/router/src/transaction/session.rs `open`), which keeps up only
with the clocks that it hears of (crates/router/src/runtime/clock.rs). Needs libfaketime, nft, and the right to use it."""
import time

from pymongo.errors import PyMongoError

from _cluster import Cluster, run
from _fast_clocks import cut_off, restart_ahead
from _outages import one_warehouse_each, through

GROUPS = 5
ROUNDS = 20


def finding():
    with Cluster(groups=GROUPS, cache_mib=128) as cluster:
        first, second, reader = through(cluster, 0), through(cluster, 1), through(cluster, 1)
        one_warehouse_each(second, "freight.steps", GROUPS)
        second.freight.steps.insert_many([{"warehouse": warehouse, "round": 0} for warehouse in (0, 1)])
        for node in cluster.nodes("g0"):
            restart_ahead(cluster, node)

        def read(warehouse, session):
            return reader.freight.steps.find_one({"warehouse": warehouse}, session=session)["round"]

        begun = []
        with cut_off(cluster, cluster.routers()[1], "g0"):
            time.sleep(4)
            for round in range(1, ROUNDS + 1):
                first.freight.steps.update_one({"warehouse": 0}, {"$set": {"round": round}})
                second.freight.steps.update_one({"warehouse": 1}, {"$set": {"round": round}})
                session = reader.start_session()
                session.start_transaction()
                begun.append((session, read(1, session)))
                time.sleep(0.2)

        inverted = rerun = 0
        for session, later in begun:
            try:
                inverted += read(0, session) < later
            except PyMongoError as error:
                assert error.has_error_label("TransientTransactionError"), error
                rerun += 1
        assert rerun < ROUNDS, "not even the last, whose first read still holds, was answered"
        return inverted > 0, f"{inverted} of {ROUNDS} transactions saw the later write without the earlier, and {rerun} had to be run again"


run(finding)
