"""After a vouched catalog has forgotten a drop and then a `removeShard`, no collection of any name can be made: error 251.

While one member of the catalog is down, a collection in g1 is dropped, and g1 is removed. The catalog loses its other two disks, and the operator vouches for the survivor.

Promise: only that collection's ranges fail until it is dropped again (docs/operate/runbooks.md).

Cause: g1 stays listed until then. The first new collection asks every listed group for its last id, and nothing stood in for a removed one (crates/router/src/runtime/removed.rs).

With CONTROL=1 g1 is not removed.
"""
import pymongo

from _cluster import Cluster, poll, run
from _forgotten_removal import put_in, remove
from _streams import IS_CONTROL, outcome
from _survivor import Survivor


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = pymongo.MongoClient("127.0.0.1", cluster.port)
        put_in(client, "pallets", "g1", 0)
        with Survivor(cluster, "catalog"):
            client.freight.pallets.drop()
            if not IS_CONTROL:
                remove(cluster, client, "g1")

        def insert():
            return outcome(lambda: client.yard.trucks.insert_one({}).acknowledged)

        return not poll(lambda: insert() is True, 10, every_s=0.5), f"an insert into a new collection gave {insert()!r:.100}"


run(finding)
