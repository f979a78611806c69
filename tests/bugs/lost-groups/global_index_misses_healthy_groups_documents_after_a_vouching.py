"""After one group is vouched for, queries through a global index miss documents of other groups, which lost nothing.

While one member of g0 is down, documents are inserted. The other two disks of g0 are lost, and the operator vouches for that member,
as the runbook says. The new documents of g0 are given up, which is allowed. Those of the other groups are all there. But a query by the
indexed field finds nothing for about a fifth of them, and that does not pass.

Promise: a global index changes no answer (docs/develop/indexes.md). Vouching excuses only the writes that it gives up (docs/reference/guarantees.md).

Cause: a writer posts each entry to just one of its value's three index shards (protocol/src/global.rs), and g0 has lost those that it took
meanwhile. Nothing withdraws or rebuilds the index when one of its index shards begins a new era.

With CONTROL=1 the member misses nothing before it is vouched for.
"""
import os
import time

from _backups import IS_CONTROL
from _cluster import Cluster, require, run
from _survivor import Survivor


def finding():
    with Cluster(groups=5) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "freight.pallets", key={"_id": "hashed"})
        pallets.insert_many({"_id": number, "label": number} for number in range(-500, 0))
        pallets.create_index("label", **{"global": True})
        require(lambda: "globalIndex" in str(pallets.find({"label": -1}).explain()), "the global index to be used")
        with Survivor(cluster, is_current=IS_CONTROL):
            pallets.insert_many({"_id": number, "label": number} for number in range(300))
            time.sleep(1)
        time.sleep(float(os.environ.get("WAIT_S", 3)))
        labels = [pallet["label"] for pallet in pallets.find({"_id": {"$gte": 0}})]
        missed = sum(pallets.find_one({"label": label}) is None for label in labels)
        return missed > 0, f"{missed} of {len(labels)} live documents are not found by their labels"


run(finding)
