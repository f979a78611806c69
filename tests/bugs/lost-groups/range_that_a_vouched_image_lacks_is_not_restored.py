"""A group is vouched for on an image from before a move. `restore --lost-group` then has no record of the range, and puts nothing back.

It must fill exactly that range, and leave alone what was written or deleted since: in the range once its loss was accepted, and outside it at any time.
A retry of a write that the backup holds must not run again, though its receipt was lost with the range.

Promise: such a range is refused until its loss is accepted, and then put back from a backup (docs/operate/runbooks.md).
"""
import contextlib

from bson import Int64
from pymongo.errors import OperationFailure

from _backups import back_up, last_line, restore
from _cluster import Cluster, run, shard_by_range
from _images import Image, accept_loss, is_refused


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        shard_by_range(client, "freight.pallets", "_id", 100)
        pallets.insert_many({"_id": number} for number in range(200))
        add_once = {"update": "pallets", "updates": [{"q": {"_id": 70}, "u": {"$inc": {"count": 1}}}], "txnNumber": Int64(1)}
        retrier = cluster.client()
        session = retrier.start_session()
        retrier.freight.command(dict(add_once), session=session)
        backup = back_up(cluster)
        pallets.delete_many({"_id": {"$in": [10, 150]}})
        image = Image(cluster, "g1")
        client.admin.command("moveRange", "freight.pallets", min={"_id": 50}, max={"_id": 100}, toShard="g1", waitForDelete=True)
        image.lose_every_disk()
        image.vouch()
        if not is_refused(pallets):
            return True, f"the group gave {pallets.count_documents({})} of 198 documents, and no error"
        accept_loss(client, "g1")
        pallets.insert_many([{"_id": 60, "is_new": True}, {"_id": 61}])
        pallets.delete_one({"_id": 61})
        restored = restore(cluster, backup, "--lost-group", "g1")
        with contextlib.suppress(OperationFailure):
            retrier.freight.command(dict(add_once), session=session)
        fields = {60: {"is_new": True}, 70: {"count": 1}}
        expected = [{"_id": number, **fields.get(number, {})} for number in range(200) if number not in (10, 61, 150)]
        found = list(pallets.find().sort("_id"))
        back_up(cluster, "later")
        return restored.returncode != 0 or found != expected, f"the restore exits {restored.returncode}, and leaves {len(found)} of {len(expected)}: {last_line(restored)[:100]}"


run(finding)
