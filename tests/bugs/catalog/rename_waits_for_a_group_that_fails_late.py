"""If one of a collection's groups loses its primary just after a rename has heard from it, neither name is served in the healthy
groups until it is back, against the README's fifth promise. This is what is left of `rename_spreads_an_outage`.

Cause: the catalog decides a rename before its groups have promised to stop serving the old name, so it can then be neither finished
nor called off (crates/router/src/ddl/rename.rs). See journal/reviews/waits-that-remain.md."""
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run
from _outages import PATIENCE_S, electing, is_served, one_warehouse_each, paused, through, voters_to_pause


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster, ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as outage:
        operator, application = through(cluster, 0), through(cluster, 1).freight
        one_warehouse_each(operator, "freight.stock", groups=2)
        application.stock.insert_many([{"warehouse": 0}, {"warehouse": 1}])
        failing = voters_to_pause(cluster, "g0")

        # The rename hears from g0, and then from g1 only when g0 has failed.
        with electing(cluster, "g1"):
            renaming = pool.submit(operator.freight.stock.rename, "archive")
            time.sleep(1)
            outage.enter_context(paused(failing))
        time.sleep(3)
        served = is_served(lambda: [application[name].find_one({"warehouse": 1}) for name in ("stock", "archive")])
        outage.close()
        renaming.result()
        if not served:
            return True, f"a read in a healthy group waited over {PATIENCE_S} s for a rename that had lost another"
        return False, "the healthy group served throughout"


run(finding)
