"""A global index that the catalog and one group have both forgotten is adopted as finished, so queries miss documents for good.

While one member each of g0 and the catalog is down, a global index is built. Both groups lose their other two disks, and the operator
vouches for the survivors, in either order. The catalog takes the index from the other groups. g0 has none of its entries, and they are
not built again. Equality queries silently miss documents that a scan finds. Format 30 failed these queries with an error.

Promise: a global index changes no answer (docs/develop/indexes.md), and one with entries in a vouched group is built again (docs/operate/runbooks.md).

Cause: `reconcile_group` (router/src/ddl/vouching/group.rs) does not wait for the catalog's own reconciliation. Its `write_off` sees an
entry without the index, and g0 is noted as reconciled. `adopt` then brings the index back, and retires nothing.
With all groups up it is a race; here g2 returns a little later, which decides it.

With CONTROL=1 the catalog's survivor misses nothing.
"""
import time

from _cluster import Cluster, require, run, shard_by_range
from _disks import IS_CONTROL
from _members import await_caught_up, kill, read_ids
from _survivors import Survivors, restart


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster:
        client = cluster.client()
        shard_by_range(client, "freight.pallets", "_id", 50)
        client.freight.pallets.insert_many({"_id": number, "tag": number} for number in range(100))
        survivors = Survivors(cluster, ["g0", "catalog"], current=["catalog"] * IS_CONTROL)
        client.freight.command("createIndexes", "pallets", indexes=[{"key": {"tag": 1}, "name": "tag_1", "global": True}])
        time.sleep(1)
        survivors.lose_the_other_disks()
        late = cluster.nodes("g2")
        kill(cluster, *late)
        survivors.vouch("g0")
        survivors.vouch("catalog")
        time.sleep(2)
        restart(cluster, *late)
        await_caught_up(cluster, *late)
        time.sleep(2)
        scanned = require(lambda: read_ids(cluster), "a read")
        time.sleep(2)
        missed = sum(client.freight.pallets.count_documents({"tag": number}) == 0 for number in scanned)
        return missed > 0, f"queries by the index miss {missed} of the {len(scanned)} documents that a scan finds"


run(finding)
