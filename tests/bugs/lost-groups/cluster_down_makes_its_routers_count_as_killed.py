"""One `waybill cluster down` makes every router count as killed, for good.

A cluster is stopped and started in good order. Later a group is lost. No router was ever killed or cut off, so an ID that nobody has heard of should
be `aborted`. It is `OutcomeUnknown`, as it will be after every later loss, and every later backup restores with unknown outcomes. The control
makes a rolling restart instead.

Promise broken (docs/reference/guarantees.md, "Routers are witnesses"): each router tells the catalog what it knows "when it is stopped", and such IDs are
unknown only if one "is cut off, was ever killed, or was of 0.3.0"; P4.

Cause: `cluster down` does not let the routers end before it stops the catalog, so `Drain::deregister` (crates/server/src/router/drain.rs) gets no
answer in its half second. Nothing can remove a router's document afterwards."""
import contextlib
import time

from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _fates import IS_CONTROL, insert
from _losses import lose, settled_status
from _outages import through


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        assert all(is_applied(Session(cluster).numbered(router, "freight", insert(0, "write"))) for router in range(2))
        if IS_CONTROL:
            cluster.cli("restart")
        else:
            cluster.cli("down")
            cluster.launch(cluster.port, cluster.groups, cluster.settings)
        client, unheard = through(cluster), Session(cluster)
        lose(cluster, client, "g2", stack)
        time.sleep(4)
        status = settled_status(client, unheard.lsid, unheard.number)
        return status != "aborted", f"no router was ever killed, and an ID that nobody has used is {status}"


run(finding)
