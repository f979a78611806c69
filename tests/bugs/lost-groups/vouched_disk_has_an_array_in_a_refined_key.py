"""A document has an array in `order`. It is mended, the shard key is refined to include `order`, and the group is then vouched for
on disks from before the mend. The group takes the longer key with no check, so the array is back, in the shard key.

Once the customer's range is split, a query by the whole key misses the document that a query by `order` alone finds.
`validate` calls the collection valid, and `waybill restore` refuses every backup of the cluster.
"""
import subprocess

from _cluster import BINARY, Cluster, require, run
from _vouching import CatalogImages
from bson import MinKey
from pymongo.errors import OperationFailure, PyMongoError


class DataGroup:
    """Has `CatalogImages` take its images of g0."""

    def __init__(self, cluster):
        self.cluster = cluster

    def __getattr__(self, name):
        return getattr(self.cluster, name)

    def nodes(self, _group):
        return self.cluster.nodes("g0")


def insist(command):
    def succeeds():
        try:
            return command()
        except PyMongoError:
            return None

    require(succeeds, "a command to succeed")


def divide(admin, orders):
    """Whether the range has moved, or was refused for the array."""
    try:
        admin.command("moveRange", orders.full_name, min={"customer": "big", "order": 100}, toShard="g1")
        return "moved"
    except OperationFailure as error:
        if "an array in its shard key" not in str(error):
            raise
        return "refused"


def finding():
    with Cluster(groups=2) as cluster:
        client = cluster.client()
        admin, orders, key = client.admin, client.shop.orders, {"customer": 1, "order": 1}
        admin.command("balancerStop")
        admin.command("shardCollection", orders.full_name, key={"customer": 1})
        admin.command("moveRange", orders.full_name, min={"customer": MinKey()}, toShard="g0")
        orders.create_index(list(key.items()))
        orders.insert_one({"_id": 1, "customer": "big", "order": [150]})
        images = CatalogImages(DataGroup(cluster))
        images.cluster = cluster
        insist(lambda: orders.update_one({"_id": 1}, {"$set": {"order": 150}}))
        insist(lambda: admin.command("refineCollectionShardKey", orders.full_name, key=key))
        images.vouch()
        insist(lambda: divide(admin, orders))

        by_order, by_key = (len(list(orders.find(query))) for query in ({"order": 150}, {"customer": "big", "order": 150}))
        is_valid = client.shop.command("validate", orders.name)["valid"]
        backup = subprocess.run([BINARY, "backup", "--uri", cluster.uri, "--out", f"{cluster.temp}/backup"], capture_output=True, check=False)
        seen = f"{by_order} found by order and {by_key} by the whole key; valid: {is_valid}; the backup exits {backup.returncode}"
        orders.update_one({"_id": 1}, {"$set": {"order": 150}})
        insist(lambda: divide(admin, orders) == "moved")
        mended = len(list(orders.find({"customer": "big", "order": 150})))
        return by_order != by_key or is_valid or mended != 1, f"{seen}; after a second mend, {mended} by the whole key"


run(finding)
