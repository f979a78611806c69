"""If a vouched catalog has forgotten an `addShard`, and every router has restarted, an acknowledged commit in that group is called `aborted`.

While one member of the catalog is down, g2 is added and given a range, and a transaction commits there. The routers die, the catalog loses its other two disks,
and the operator vouches for the survivor. The routers start again, and call the transaction `aborted`, though g2 is sound and holds its write.

Promises: P4 and P27, that a status is right and never changes.

Cause: only a running router can tell the catalog of a group that it has forgotten, and `prove_abort` (crates/router/src/commit/status.rs) asks only the groups
that are listed or remembered.

With CONTROL=1 the survivor knows of g2, and misses only the move.
"""
import contextlib

import pymongo

from _by_hand import Session, is_applied
from _cluster import Cluster, poll, run, shard_by_range
from _members import kill
from _streams import IS_CONTROL
from _survivor import Survivor


def status(session, router):
    """None unless it is settled: a router may wait, or say that it cannot tell."""
    with contextlib.suppress(TimeoutError):
        return None if (said := session.status(router)) == "pending" else said


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client, routers, session = cluster.client(), cluster.routers(), Session(cluster)
        shard_by_range(client, "freight.pallets", "_id", 5)
        if IS_CONTROL:
            cluster.cli("add-group")
        with Survivor(cluster, "catalog"):
            if not IS_CONTROL:
                cluster.cli("add-group")
            client.admin.command("moveChunk", "freight.pallets", find={"_id": 5}, to="g2")
            assert is_applied(reply := session.start(0, "freight", {"insert": "pallets", "documents": [{"_id": 20}]})), reply
            assert is_applied(reply := session.end(0, "commit")), reply
            kill(cluster, *routers)
        for router in routers:
            cluster.cli("start", router["name"])
        for place in (0, 1):
            pymongo.MongoClient("127.0.0.1", cluster.port + place).admin.command("ping")
        statuses = [poll(lambda place=place: status(session, place), 15) for place in (0, 1)]
        return "aborted" in statuses, f"the two routers call an acknowledged commit {statuses}"


run(finding)
