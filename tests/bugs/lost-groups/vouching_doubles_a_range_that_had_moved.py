"""After a vouching, a moved range's documents are read twice, for good, and those that are deleted later come back.

While one member of g0 is down, a range moves to g1. The other two disks of g0 are lost, and the operator vouches for that member,
as the runbook says. No application's write was given up. Yet every query that asks both groups now gives the range's documents twice.
If they are deleted by their keys, such queries still find them; and once the range moves back, they are wholly live again.

Promise: an acknowledged write is never rolled back, moving a range changes no answer, and `_id` is unique if it is the shard key
(docs/reference/guarantees.md). Vouching excuses only the writes that the old disk lacks, and these deletions come after it, in another group.

Cause: g0 has forgotten that it gave the range away. When it gets the catalog's newer definition (`redefine` in
shard/src/serve/define.rs) it starts no sweep of the keys that it no longer owns, so `hides_nothing` (shard/src/data/orphan_ranges.rs)
holds, and it shows its old copies.

With CONTROL=1 the member misses nothing before it is vouched for.
"""
import os
import time

import pymongo

from _backups import IS_CONTROL
from _cluster import Cluster, run, shard_by_range
from _survivor import Survivor


def finding():
    with Cluster(groups=2) as cluster:
        client = pymongo.MongoClient("127.0.0.1", cluster.port)
        pallets = client.freight.pallets
        shard_by_range(client, "freight.pallets", "_id", 100)
        pallets.insert_many({"_id": number} for number in range(100))
        with Survivor(cluster, is_current=IS_CONTROL):
            client.admin.command("moveRange", "freight.pallets", min={"_id": 50}, max={"_id": 100}, toShard="g1")
        time.sleep(float(os.environ.get("WAIT_S", 2)))
        read = len(list(pallets.find()))
        for number in range(75, 100):
            assert pallets.delete_one({"_id": number}).deleted_count == 1
        client.admin.command("moveRange", "freight.pallets", min={"_id": 50}, max={"_id": 100}, toShard="g0")
        back = pallets.count_documents({"_id": {"$gte": 75}})
        return (read, back) != (100, 0), f"a query gave {read} of 100 documents; {back} of 25 that were then deleted came back with a move"


run(finding)
