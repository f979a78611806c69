"""Once the loss of a range is accepted, a retry runs again, although its first effect is still there.

Two writes are acknowledged in g0, and their documents then leave the range: one by that very write, and one later. The range moves to g1, which is vouched for on an
image from before the move. Both writes are then repeated, as by a driver that never had their replies. g0 lost nothing, and still has their receipts.

Promise broken: docs/reference/guarantees.md, "Each statement is applied once, however often it is sent".

Cause: the receipts that the move had passed on were lost with the range, and accepting its loss did not pass them on again (crates/router/src/ddl/vouching/lost_arrivals.rs)."""
from bson import Int64

from _cluster import Cluster, run, shard_by_range
from _images import Image, accept_loss, is_refused

WRITES = [
    {"update": "pallets", "updates": [{"q": {"_id": 1, "site": {"$in": [70, 10]}}, "u": {"$set": {"site": 10}, "$inc": {"moves": 1}}}]},
    {"insert": "pallets", "documents": [{"_id": 2, "site": 70}]},
]


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client, retrier = cluster.client(), cluster.client()
        pallets, sessions = client.freight.pallets, [retrier.start_session() for _ in WRITES]

        def send():
            for write, session in zip(WRITES, sessions, strict=True):
                retrier.freight.command({**write, "txnNumber": Int64(1)}, session=session)

        shard_by_range(client, "freight.pallets", "site", 100)
        pallets.insert_one({"_id": 1, "site": 70})
        send()
        pallets.update_one({"_id": 2, "site": 70}, {"$set": {"site": 10}})
        image = Image(cluster, "g1")
        client.admin.command("moveRange", "freight.pallets", min={"site": 50}, max={"site": 100}, toShard="g1", waitForDelete=True)
        image.lose_every_disk()
        image.vouch()
        assert is_refused(pallets), "the image has the range"
        accept_loss(client, "g1")
        send()
        found = list(pallets.find().sort("_id"))
        return found != [{"_id": 1, "site": 10, "moves": 1}, {"_id": 2, "site": 10}], f"after the retries, the collection has {found}"


run(finding)
