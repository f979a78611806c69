"""`waybill given-up` reports a deletion of every document whose range merely moved to another group.

While one member of g0 is down, an application deletes one document, and a range moves to g1. The other two disks are lost, the operator
vouches for the survivor, and one of the lost disks turns up. The runbook says to compare each line of `given-up` with the live
document, and write back what should stand. The moved documents' lines look just like the true deletion's: `op` is `delete`, and
the live document is unchanged. An operator who carries them out deletes the whole range.

Promise: each line is one document's last state (docs/operate/runbooks.md, WaybillWritesGivenUp).

Cause: `Salvage` (shard/src/salvage.rs) takes every tombstone for a deletion, also those by which a donor clears a range that it
has given away. It never asks whether the group owned the document.

With CONTROL=1 no range moves.
"""
import time

from _backups import IS_CONTROL
from _cluster import Cluster, run, shard_by_range
from _survivor import Survivor


def finding():
    with Cluster(groups=2) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        shard_by_range(client, "freight.pallets", "_id", 100)
        pallets.insert_many({"_id": number} for number in range(100))
        with Survivor(cluster) as survivor:
            pallets.delete_one({"_id": 0})
            if not IS_CONTROL:
                client.admin.command("moveRange", "freight.pallets", min={"_id": 50}, max={"_id": 100}, toShard="g1")
            time.sleep(2)
        deletions = {line["document"]["_id"]: line for line in survivor.given_up() if line["op"] == "delete"}
        true_one = deletions.pop(0)
        alike = [line for line in deletions.values() if line.keys() == true_one.keys()]
        return bool(alike), f"given-up reports the deletion of {len(alike)} live documents that nobody deleted"


run(finding)
