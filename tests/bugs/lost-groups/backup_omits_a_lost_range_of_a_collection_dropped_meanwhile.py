"""A vouched group refuses a collection, which is dropped just after a backup has picked its time. The backup then reads it without the lost range.

It gets 150 of 200 documents, and no error. The script sends the backup's own commands, so that the drop comes between them.

Promise: the group "fails all requests for that collection with `RangeLost`, as do backups" (docs/operate/runbooks.md).

Cause: `check_had_its_ranges` (crates/router/src/ddl/vouching/lost_arrivals.rs) installs the definition of the snapshot's time, and waits for a refusal.
A group that has dropped the collection answers before it looks for lost ranges.

With CONTROL=1 the collection is not dropped.
"""
from pymongo.errors import OperationFailure

from _backups import IS_CONTROL
from _cluster import Cluster, run, shard_by_range
from _images import Image


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        shard_by_range(client, "freight.pallets", "_id", 100)
        client.freight.pallets.insert_many({"_id": number} for number in range(200))
        image = Image(cluster, "g1")
        client.admin.command("moveRange", "freight.pallets", min={"_id": 50}, max={"_id": 100}, toShard="g1", waitForDelete=True)
        image.lose_every_disk()
        image.vouch()
        # A router reconciles the group before it answers, so the snapshot is later than that.
        try:
            client.freight.pallets.count_documents({})
        except OperationFailure as refusal:
            assert "acceptDataLoss" in str(refusal), refusal
        at = {"level": "snapshot", "atClusterTime": client.admin.command("holdSnapshot")["atClusterTime"]}
        if not IS_CONTROL:
            client.freight.pallets.drop()
        try:
            pages = [client.freight.command("readSnapshot", "pallets", group=group, readConcern=at) for group in ("g0", "g1")]
        except OperationFailure as refusal:
            return False, f"the read fails: {str(refusal)[:120]}"
        count = sum(len(page["documents"]) for page in pages)
        return count != 200, f"the snapshot has {count} of 200 documents"


run(finding)
