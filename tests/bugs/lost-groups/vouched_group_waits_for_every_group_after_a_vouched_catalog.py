"""If the catalog is vouched for too, a vouched group serves nothing until every other group is back.

Two zones go, so that the catalog, g0 and g1 each lose two disks. The operator vouches for the catalog and for g0, whose disks are current. g1's survivor
is still away. A collection that is wholly in g0 cannot be read until g1 is back. Format 30 served it at once.

Promise: P40, that one group's trouble delays no request for another's data. docs/operate/runbooks.md describes the wait.

Cause: `reconcile_group` (router/src/ddl/vouching/group.rs) first waits for `reconcile_catalog`, which needs an answer from every group.

With CONTROL=1 the catalog loses no disk.
"""
from _cluster import Cluster, require, run
from _disks import IS_CONTROL
from _members import read_ids
from _survivors import Survivors


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client, first = cluster.client(), ["g0"] if IS_CONTROL else ["catalog", "g0"]
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "freight.pallets", key={"_id": 1})
        client.admin.command("moveChunk", "freight.pallets", find={"_id": 0}, to="g0")
        client.freight.pallets.insert_one({"_id": 1})
        survivors = Survivors(cluster, [*first, "g1"], current=[*first, "g1"])
        survivors.lose_the_other_disks()
        for group in first:
            survivors.vouch(group)
        if read_ids(cluster, 15):
            return False, "g0 serves while g1 is down"
        survivors.vouch("g1")
        require(lambda: read_ids(cluster), "a read with both groups up")
        return True, "a collection that is wholly in g0 could not be read for 15 s, until g1 was back too"


run(finding)
