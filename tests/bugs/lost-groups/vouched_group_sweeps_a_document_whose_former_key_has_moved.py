"""A document gets a new shard key within its group, and the range of its former key then moves away. The group is vouched for on disks from before
both. It cannot tell the old version from one that moved and was deleted since, so it must not serve it. But nor may the document be gone altogether:
it must be among those that the group has set aside, and that `waybill given-up` prints."""
from collections.abc import Callable
from typing import Any

from bson import MinKey, json_util
from pymongo.errors import PyMongoError

from _backups import waybill
from _cluster import Cluster, require, run
from _vouching import CatalogImages


class DataGroup:
    """Has `CatalogImages` take its images of g0."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    def __getattr__(self, name: str) -> Any:
        return getattr(self.cluster, name)

    def nodes(self, _group: str) -> Any:
        return self.cluster.nodes("g0")


def insist(command: Callable[[], Any]) -> Any:
    def succeeds() -> Any:
        try:
            return command()
        except PyMongoError:
            return None

    return require(succeeds, "a command to succeed")


def finding() -> tuple[bool, str]:
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        admin, pallets = client.admin, client.freight.pallets
        admin.command("balancerStop")
        admin.command("shardCollection", pallets.full_name, key={"bay": 1})
        admin.command("moveRange", pallets.full_name, min={"bay": MinKey()}, toShard="g0")
        pallets.insert_many([{"_id": 1, "bay": 5}, {"_id": 2, "bay": 160}])
        images = CatalogImages(DataGroup(cluster))
        images.cluster = cluster
        insist(lambda: pallets.update_one({"bay": 5}, {"$set": {"bay": 150}}))
        insist(lambda: admin.command("moveRange", pallets.full_name, min={"bay": MinKey()}, max={"bay": 100}, toShard="g1"))
        images.vouch()
        held = insist(lambda: pallets.distinct("_id"))
        printed = [line for node in cluster.nodes("g0") for line in waybill("given-up", node["data_dir"]).stdout.splitlines()]
        writes = [json_util.loads(line) for line in printed if "freight.pallets" in line]
        aside = {it["document"]["_id"] for it in writes}
    return 1 not in {*held, *aside}, f"of the pallets 1 and 2, which were both on the disks, it has {held}, and has set aside {sorted(aside)}"


run(finding)
