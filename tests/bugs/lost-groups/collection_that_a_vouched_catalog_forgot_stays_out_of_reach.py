"""A collection whose creation a vouched catalog has forgotten cannot be reached, though no group has lost any of its documents.

While one member of the catalog is down, two collections are made and filled, one of them sharded. The catalog loses its other two disks, and the
operator vouches for the survivor. Both collections read as empty, and no backup has them.

Promise: P55; vouching gives up only the writes that the disk lacks, and routers reconcile the rest by themselves (docs/operate/runbooks.md).

Cause: `reconcile_catalog` (crates/router/src/ddl/vouching/catalog.rs) asked the groups only about the collections that the catalog lists.

With CONTROL=1 the survivor misses nothing.
"""
from _cluster import Cluster, poll, run
from _disks import IS_CONTROL
from _survivor import Survivor

NAMES, COUNT = ["pallets", "crates"], 100


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        with Survivor(cluster, "catalog", is_current=IS_CONTROL):
            client.admin.command("shardCollection", "freight.crates", key={"_id": "hashed"})
            for name in NAMES:
                client.freight[name].insert_many({"_id": number} for number in range(COUNT))

        def counts():
            listed = client.freight.list_collection_names()
            return [client.freight[name].count_documents({}) if name in listed else 0 for name in NAMES]

        return not poll(lambda: counts() == [COUNT] * 2, 15), f"of {COUNT} documents each, the collections have {counts()}"


run(finding)
