"""A catalog that is vouched for on a disk from before a `removeShard` can never make a collection again.

While one member of the catalog is down, the empty group g2 is removed, and its nodes are stopped. The catalog loses its other two disks, and the operator vouches
for the survivor. Old collections are served, but every insert into a new one fails with "a group that was needed has been removed". A router that is restarted
waits for g2 instead. A second `removeShard` stays `ongoing`.

Promise: P55; vouching brings the group back, and routers reconcile it by themselves (docs/operate/runbooks.md).

Cause: `reconcile_catalog` (crates/router/src/ddl/vouching/catalog.rs) passes over a group that its router knows to be removed, but does not record that in the
catalog, which goes on listing it as active.

With CONTROL=1 the survivor misses nothing.
"""
import pymongo

from _cluster import Cluster, poll, require, run
from _disks import IS_CONTROL
from _members import kill
from _survivor import Survivor

PATIENCE_S = 20


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster:
        client, errors = pymongo.MongoClient("127.0.0.1", cluster.port), []
        client.freight.pallets.insert_one({})
        with Survivor(cluster, "catalog", is_current=IS_CONTROL):
            require(lambda: client.admin.command("removeShard", "g2")["state"] == "completed", "g2 to be removed", 60)
            kill(cluster, *cluster.nodes("g2"))
        assert client.freight.pallets.find_one()

        def is_made():
            try:
                with pymongo.timeout(5):
                    return client.freight[f"new{len(errors)}"].insert_one({})
            except pymongo.errors.PyMongoError as error:
                errors.append(str(error).partition(", full error")[0])

        if poll(is_made, PATIENCE_S, every_s=1):
            return False, "a collection was made"
        return True, f"{len(errors)} new collections failed in {PATIENCE_S} s: {errors[-1]}"


run(finding)
