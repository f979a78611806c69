"""A cluster whose second router poses as a replica set, as the manual advises for frameworks that insist on one."""
import contextlib

from bson import MaxKey, MinKey

from _members import ByHand, command_of, kill, require


@contextlib.contextmanager
def posing_router(cluster):
    """Gives the connection string for such a framework."""
    address, router = f"127.0.0.1:{cluster.port + 1}", cluster.routers()[1]
    command = command_of(router)
    kill(cluster, router)
    with ByHand([*command, f"--set=replica_set=rs0/{address}"]) as started:
        require(started.is_ready, "the router to start")
        yield f"mongodb://{address}/?replicaSet=rs0"


def fill_zones(client):
    """Puts 60 documents of freight.customs in the zone EU, which is g1, and 40 in US, which is g0."""
    give_zones(client)
    for zone, low, high in (("EU", MinKey(), "F"), ("US", "F", MaxKey())):
        client.admin.command("updateZoneKeyRange", "freight.customs", min={"region": low}, max={"region": high}, zone=zone)
    client.admin.command("shardCollection", "freight.customs", key={"region": 1})
    client.freight.customs.insert_many({"_id": id, "region": "EU" if id < 60 else "US"} for id in range(100))


def give_zones(client):
    for group, zone in (("g1", "EU"), ("g0", "US")):
        client.admin.command("addShardToZone", group, zone=zone)


def placement(client):
    """Of freight.customs: its documents by group, its shard key, and how many zone ranges it has."""
    groups = client.freight.command("collStats", "customs")["shards"]
    entry = client.config.collections.find_one({"_id": "freight.customs"}) or {}
    return {name: it["count"] for name, it in sorted(groups.items())}, entry.get("key"), client.config.tags.count_documents({"ns": "freight.customs"})
