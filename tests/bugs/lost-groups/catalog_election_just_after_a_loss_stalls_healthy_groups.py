"""If the catalog elects just after a group's loss is accepted, retryable writes and transactions in the healthy groups wait for it.

g1 is lost, and the catalog loses its primary as soon as that is accepted. An insert into g0, by a route that the router has used, is not served
until the election ends. In the control the election comes three seconds later.

Promise broken (docs/reference/guarantees.md): P5. After a loss, only a request to that group, or by a new route, is said to need the catalog.

Cause: every retryable write and claim waits in `consult_loss_watermarks` (crates/router/src/commit/loss_watermarks.rs) once its router has heard of
the loss, but they are read ahead only at the router's next tick, up to a second later."""
import contextlib
import time

from _cluster import Cluster, paused, run
from _fates import IS_CONTROL
from _losses import lose
from _members import await_caught_up
from _outages import is_served, one_warehouse_each, through

TRIES = 6


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster:
        client = through(cluster)
        one_warehouse_each(client, "freight.pallets")
        client.freight.pallets.insert_one({"warehouse": 0})
        catalog = [node["pid"] for node in cluster.nodes("catalog")]
        for _ in range(1 if IS_CONTROL else TRIES):
            with contextlib.ExitStack() as stack:
                lose(cluster, client, "g1", stack)
                time.sleep(3 if IS_CONTROL else 0)
                with paused(catalog):
                    time.sleep(0.2)
                    if not is_served(lambda: client.freight.pallets.insert_one({"warehouse": 0})):
                        return True, "an insert into a healthy group waited for the catalog"
            for node in cluster.nodes("g1"):
                cluster.cli("start", node["name"])
            await_caught_up(cluster, *cluster.nodes("g1"))
        return False, "every insert into a healthy group was served"


run(finding)
