"""A primary's clock jumps 30 s ahead just as one router is cut off from it. Driver A writes there through the other router, and is
acknowledged. Only then does driver B write in another group, through the first. A transaction begins there after both, before that
router has noticed the cut, and reads B's write. The cut heals, and it does not see A's.

docs/reference/guarantees.md says that a read which "begins after both sees both". It takes no cut if word of a fast clock is merely slower to
reach the router than a write is to be replicated and answered.

Cause: a transaction takes its snapshot from its router's clock, which keeps up only with the clocks that it has heard of
(crates/router/src/runtime/clock.rs). It asks a group for its time only if that had stopped answering pings, which takes most of a second
to show (crates/router/src/transaction/unheard.rs). Needs libfaketime, nft, and the right to use it."""
import os
import time

from _cluster import Cluster, run
from _fast_clocks import cut_off, restart_ahead
from _outages import one_warehouse_each, through

GROUPS = 5
ROUNDS = 8


def finding():
    with Cluster(groups=GROUPS, cache_mib=128) as cluster:
        first, second, reader = through(cluster, 0), through(cluster, 1), through(cluster, 1)
        one_warehouse_each(second, "freight.steps", GROUPS)
        second.freight.steps.insert_many([{"warehouse": warehouse, "round": 0} for warehouse in (0, 1)])
        lead = os.path.join(cluster.temp, "lead")

        def set_lead(seconds):
            with open(lead + ".new", "w") as file:
                file.write(f"+{seconds}s\n")
            os.replace(lead + ".new", lead)

        def read(warehouse, session):
            return reader.freight.steps.find_one({"warehouse": warehouse}, session=session)["round"]

        set_lead(0)
        for node in cluster.nodes("g0"):
            restart_ahead(cluster, node, {"FAKETIME_TIMESTAMP_FILE": lead, "FAKETIME_NO_CACHE": "1"})

        for round in range(1, ROUNDS + 1):
            time.sleep(2)
            with reader.start_session() as session:
                with cut_off(cluster, cluster.routers()[1], "g0"):
                    set_lead(30 * round)
                    first.freight.steps.update_one({"warehouse": 0}, {"$set": {"round": round}})
                    second.freight.steps.update_one({"warehouse": 1}, {"$set": {"round": round}})
                    session.start_transaction()
                    later = read(1, session)
                if read(0, session) < later:
                    return True, f"in round {round}, a transaction that began after both writes saw the later without the earlier"
        return False, f"all {ROUNDS} transactions saw the earlier write"


run(finding)
