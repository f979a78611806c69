"""A router that missed a `removeShard` lists the group again in a vouched catalog, and the cluster then needs nodes that are gone.

While one member of the catalog is down, g1 is added. Router 1 hears of that and is paused, and g1 is removed and stopped. The catalog loses its other two disks,
and the operator vouches for the survivor. Router 1 goes on, and lists g1 as active, though router 0 saw it removed.

Promise: a forgotten removal "is recorded again, by a router that saw it" (docs/operate/runbooks.md).

Cause: that was done only within a reconciliation, and only for a group that was listed then (crates/router/src/ddl/vouching/removals.rs).

With CONTROL=1 router 1 sees the removal.
"""
import os
import signal

import pymongo

from _cluster import Cluster, poll, require, run
from _forgotten_removal import remove
from _streams import IS_CONTROL, outcome
from _survivor import Survivor


def groups(client):
    return [group["_id"] for group in client.admin.command("listShards")["shards"]]


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        paused = cluster.routers()[1]
        client, other = (pymongo.MongoClient("127.0.0.1", cluster.port + place) for place in (0, 1))
        try:
            with Survivor(cluster, "catalog"):
                cluster.cli("add-group")
                assert groups(other) == ["g0", "g1"]
                if not IS_CONTROL:
                    os.kill(paused["pid"], signal.SIGSTOP)
                remove(cluster, client, "g1")
                assert groups(other if IS_CONTROL else client) == ["g0"]
            require(lambda: isinstance(outcome(lambda: client.admin.command("holdSnapshot")), dict), "the catalog to be reconciled", 60)
        finally:
            os.kill(paused["pid"], signal.SIGCONT)
        require(lambda: isinstance(outcome(lambda: groups(other)), list), "router 1 to answer")
        return not poll(lambda: groups(client) == groups(other) == ["g0"], 15, every_s=0.5), f"the groups are {groups(other)}"


run(finding)
