"""A catalog that is vouched for on a disk from before an `addShard`."""
import pymongo

from _cluster import poll, shard_by_range
from _streams import IS_CONTROL
from _survivor import Survivor


def forget_an_added_group(cluster):
    """Gives a collection, through router 0, whose keys from 5 on have moved to the new g2. With CONTROL=1 only that move is forgotten."""
    client = pymongo.MongoClient("127.0.0.1", cluster.port)
    pallets = client.freight.pallets
    shard_by_range(client, pallets.full_name, "_id", 5)
    pallets.insert_many({"_id": key} for key in range(10))
    if IS_CONTROL:
        cluster.cli("add-group")
    with Survivor(cluster, "catalog"):
        if not IS_CONTROL:
            cluster.cli("add-group")
        client.admin.command("moveChunk", pallets.full_name, find={"_id": 5}, to="g2")
    poll(lambda: client.config.chunks.find_one({"shard": "g2"}), 15)
    return pallets
