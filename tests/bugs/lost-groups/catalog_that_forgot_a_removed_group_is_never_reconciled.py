"""A catalog that is vouched for on a disk from before a `removeShard` is never reconciled, and changes to other groups' collections fail.

While one member of the catalog is down, the empty group g2 is removed, and its nodes are stopped. The catalog loses its other two disks,
and the operator vouches for the survivor. Moves between g0 and g1 then fail with "a group that was needed has been removed".
So can `createIndexes`. Restarting the routers lets those through, though reconciling still fails. Format 30 made them.

Promise: vouching brings the group back, and routers reconcile it by themselves (docs/operate/runbooks.md).

Cause: `reconcile_catalog` (router/src/ddl/vouching/catalog.rs) needs an answer from every listed group. Until it ends, each
`store_entry` goes through `adopt_forgotten`, which asks the removed group too.

With CONTROL=1 the survivor misses nothing.
"""
import time

import pymongo

from _cluster import Cluster, poll, require, run, shard_by_range
from _disks import IS_CONTROL
from _members import kill
from _survivor import Survivor


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster:
        client, errors = pymongo.MongoClient("127.0.0.1", cluster.port), []
        shard_by_range(client, "freight.pallets", "_id", 50)
        client.freight.pallets.insert_many({"_id": number} for number in range(100))
        with Survivor(cluster, "catalog", is_current=IS_CONTROL):
            require(lambda: client.admin.command("removeShard", "g2")["state"] == "completed", "g2 to be removed")
            kill(cluster, *cluster.nodes("g2"))
        time.sleep(2)

        def is_moved():
            try:
                return client.admin.command("moveChunk", "freight.pallets", find={"_id": 0}, to="g1")
            except pymongo.errors.OperationFailure as error:
                errors.append(error.details["errmsg"])

        if poll(is_moved, 15, every_s=1):
            return False, "a range was moved"
        return True, f"{len(errors)} moves from g0 to g1 failed in 15 s: {errors[-1]}"


run(finding)
