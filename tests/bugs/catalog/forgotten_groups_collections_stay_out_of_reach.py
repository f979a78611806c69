"""A collection in a group that a vouched catalog forgot reads as empty for good, if a restarted router reconciles the catalog first.

While one member of the catalog is down, g1 is added and given a new collection. The catalog loses its other two disks, and the operator vouches for the survivor.
Meanwhile router 1 has restarted, and router 0, which knows of g1, is paused. Once it goes on, g1 is listed again, but its collection is not.

Promise: a forgotten collection "is taken from the groups" (docs/operate/runbooks.md).

Cause: only a reconciliation looked for collections with no entry, and only once, in the groups that were listed then (crates/router/src/ddl/vouching/catalog.rs).

With CONTROL=1 no router is paused or restarted.
"""
import os
import signal

import pymongo

from _cluster import Cluster, poll, require, run
from _forgotten_removal import put_in
from _members import kill
from _streams import IS_CONTROL, outcome
from _survivor import Survivor


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        knowing, restarted = cluster.routers()
        client, other = (pymongo.MongoClient("127.0.0.1", cluster.port + place) for place in (0, 1))
        try:
            with Survivor(cluster, "catalog"):
                cluster.cli("add-group")
                put_in(client, "pallets", "g1", 7)
                if not IS_CONTROL:
                    kill(cluster, restarted)
                    os.kill(knowing["pid"], signal.SIGSTOP)
            if not IS_CONTROL:
                cluster.cli("start", restarted["name"])
            require(lambda: isinstance(outcome(lambda: other.admin.command("holdSnapshot")), dict), "the catalog to be reconciled", 60)
        finally:
            os.kill(knowing["pid"], signal.SIGCONT)
        require(lambda: len(client.admin.command("listShards")["shards"]) == 2, "g1 to be listed again")

        def read():
            return outcome(lambda: other.freight.pallets.distinct("_id"))

        return not poll(lambda: read() == [7], 15, every_s=0.5), f"a read of its collection gave {read()!r:.100}"


run(finding)
