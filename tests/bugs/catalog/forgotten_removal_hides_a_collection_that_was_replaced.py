"""After a vouched catalog has forgotten a `removeShard`, a name that was then replaced by a rename or `$out` cannot be read.

While one member of the catalog is down, g1 is drained and removed, and `$out` replaces a collection that had been there. The catalog loses its other two disks,
and the operator vouches for the survivor.

Promise: a forgotten drop is finished, and a new collection is taken from the groups (docs/operate/runbooks.md).

Cause: only a collection's listed owners were asked whether it had been dropped (crates/router/src/ddl/vouching/catalog.rs), and g1 can no longer say.

With CONTROL=1 the survivor knows of the removal.
"""
import pymongo

from _cluster import Cluster, poll, run
from _forgotten_removal import put_in, remove
from _streams import IS_CONTROL, outcome
from _survivor import Survivor


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = pymongo.MongoClient("127.0.0.1", cluster.port)
        put_in(client, "pallets", "g1", "old")
        put_in(client, "source", "g0", "new")
        if IS_CONTROL:
            remove(cluster, client, "g1")
        with Survivor(cluster, "catalog"):
            if not IS_CONTROL:
                remove(cluster, client, "g1")
            client.freight.source.aggregate([{"$out": "pallets"}])

        def read():
            return outcome(lambda: client.freight.pallets.distinct("_id"))

        return not poll(lambda: read() == ["new"], 15, every_s=0.5), f"a read of the target gave {read()!r:.100}"


run(finding)
