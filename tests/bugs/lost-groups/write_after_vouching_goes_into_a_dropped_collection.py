"""A write that is acknowledged after a vouching, by three healthy members, is lost.

While one member is down, a collection is dropped and made again through one router. The other two disks are lost, and the operator
vouches for that member, as the runbook says. Once the group is whole again, a second router, which had used the collection earlier,
reads the dropped documents, and acknowledges an insert. No other router ever sees that insert.

Promise: an acknowledged write is never lost, and any read on any router sees it (docs/reference/guarantees.md). Vouching excuses only
the writes that the old disk lacks, and this one comes after it. The drop is safe in the catalog, which lost nothing.

Cause: a router learns that its route is stale only from the group, and the group has forgotten the drop. Routers discard routes
when the *catalog* begins a new era (router/src/routing/routes.rs), but not when a data group does.

With CONTROL=1 the member misses nothing before it is vouched for.
"""
import os
import time

import pymongo

from _backups import IS_CONTROL
from _cluster import Cluster, run
from _survivor import Survivor


def finding():
    with Cluster(groups=1) as cluster:
        routers = [pymongo.MongoClient("127.0.0.1", cluster.port + router).freight for router in range(2)]
        routers[0].client.admin.command("balancerStop")
        # The router that runs the cluster's chores hears of changes by itself, so each plays both parts.
        pairs = [(routers[place][f"pallets{place}"], routers[1 - place][f"pallets{place}"]) for place in range(2)]
        for first, second in pairs:
            first.insert_one({"_id": "old"})
            time.sleep(1)
            second.insert_one({"_id": "old too"})
        with Survivor(cluster, is_current=IS_CONTROL):
            for first, _ in pairs:
                first.drop()
                first.database.create_collection(first.name)
        time.sleep(float(os.environ.get("WAIT_S", 2)))
        for first, second in pairs:
            shown = [pallet["_id"] for pallet in second.find()]
            second.insert_one({"_id": "new"})
            if not first.find_one({"_id": "new"}):
                return True, f"an insert that was acknowledged after the vouching is missing; its router had read the dropped {shown}"
        return False, "the inserts that followed the vouching are there"


run(finding)
