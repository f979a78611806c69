"""If a catalog that is vouched for has missed one `createIndexes`, the whole collection can no longer be read or written.

While one member of the catalog is down, an index is built. The other two disks are lost, and the operator vouches for that member, as
the runbook says. No data group has lost anything, and `cluster status` says that all is well. But every request for the collection
fails with InternalError, "a group holds a later definition than the catalog", on any router. A range's move, `collMod`,
`dropIndexes` and a rename do the same, so the balancer alone can cause it. It does not pass. Building another index hides it,
by reusing the version: that index is then listed, though no group has it.

Promise: after two lost disks, vouching for the third brings the group back, though it "may lack the latest writes" (docs/operate/runbooks.md).

Cause: definitions are ordered by a bare version. A group keeps its higher one (`install_definition` in shard/src/serve/define.rs),
and a router that finds nothing newer in the catalog gives up. Nothing adopts the group's definition, or overrides it by the catalog's era.

With CONTROL=1 the member misses nothing before it is vouched for.
"""
import os

import pymongo

from _backups import IS_CONTROL
from _cluster import Cluster, poll, run
from _survivor import Survivor

PATIENCE_S = int(os.environ.get("PATIENCE_S", 15))


def finding():
    with Cluster(groups=1) as cluster:
        pallets, errors = cluster.client().freight.pallets, []
        pallets.insert_many({"_id": number} for number in range(100))
        pallets.create_index("origin")
        with Survivor(cluster, "catalog", is_current=IS_CONTROL):
            pallets.create_index("weight")

        def is_read():
            try:
                return pallets.count_documents({}) == 100
            except pymongo.errors.OperationFailure as error:
                errors.append(error.details["errmsg"])

        if poll(is_read, PATIENCE_S, every_s=1):
            return False, "the collection is read whole"
        return True, f"{PATIENCE_S} s after the vouching, the collection still cannot be read: {errors[-1:]}"


run(finding)
