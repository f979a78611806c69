"""Removing a group while a member of the catalog is away."""
from _cluster import require
from _members import kill


def put_in(client, name, group, key):
    client.freight.create_collection(name)
    client.admin.command("moveCollection", f"freight.{name}", toShard=group)
    client.freight[name].insert_one({"_id": key})


def remove(cluster, client, group):
    client.admin.command("balancerStart")
    require(lambda: client.admin.command("removeShard", group)["state"] == "completed", f"{group} to be removed", 60)
    kill(cluster, *cluster.nodes(group))
