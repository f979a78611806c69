"""Writes that are acknowledged after a vouching are deleted, when the catalog later adopts a move that it had forgotten.

While one member each of g0 and the catalog is down, a range moves from g0 to g1. Both groups lose their other two disks, and the
operator vouches for the survivors. g2, which has no part in the collection and has lost nothing, is still down. g0 and the catalog
agree that the range is g0's, so g0 takes writes to it. Once g2 is back, the catalog adopts the move, and g0 sweeps those writes away.
With DOWN=g1 it is the recipient that is late.

Promise: an acknowledged write is never rolled back (docs/reference/guarantees.md). Vouching excuses only the writes that the old disk lacks.

Cause: `reconcile_catalog` (router/src/ddl/vouching/catalog.rs) adopts nothing until every group has answered, but `reconcile_group`
does not wait for it, and opens g0 under the old entry. `forgotten_departures` (shard/src/data/departures.rs) then deletes the range.

With CONTROL=1 no group is down.
"""
import os
import time

import pymongo
from bson import MaxKey

from _cluster import Cluster, require, run
from _disks import IS_CONTROL
from _members import await_caught_up, kill, read_ids
from _survivors import Survivors, restart


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster:
        client = cluster.client()
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "freight.pallets", key={"_id": 1})
        client.admin.command("moveChunk", "freight.pallets", find={"_id": 0}, to="g0")
        client.freight.pallets.insert_many({"_id": number} for number in range(100))
        survivors = Survivors(cluster, ["g0", "catalog"])
        client.admin.command("moveRange", "freight.pallets", min={"_id": 50}, max={"_id": MaxKey()}, toShard="g1")
        survivors.lose_the_other_disks()
        late = [] if IS_CONTROL else cluster.nodes(os.environ.get("DOWN", "g2"))
        kill(cluster, *late)
        survivors.vouch("catalog")
        survivors.vouch("g0")
        restart(cluster, *cluster.routers())
        time.sleep(2)
        written = set(range(100, 120))
        try:
            cluster.client(timeoutMS=10_000, w="majority").freight.pallets.insert_many({"_id": number} for number in written)
        except pymongo.errors.PyMongoError:
            written = set()
        restart(cluster, *late)
        await_caught_up(cluster, *late)
        time.sleep(4)
        lost = written - require(lambda: read_ids(cluster), "a read")
        return bool(lost), f"{len(lost)} of {len(written)} inserts that were acknowledged after the last vouching are gone"


run(finding)
