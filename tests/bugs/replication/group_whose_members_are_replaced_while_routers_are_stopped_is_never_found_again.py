"""A group that is moved to new machines while the routers are stopped can never be reached again, and `cluster status` says that all is well.

In a window for maintenance, an operator stops the routers, and replaces g1's three members one at a time. Each `cluster replace` exits 0,
and says that the old directory may be deleted. The routers are started again. Every read and write of g1's documents now times out, for good.
`addShard` with the new addresses is refused ("already has the members", naming the old ones), so no command tells the cluster where g1 is.

Promise (docs/operate/repair.md): after a replacement "nothing else has to be restarted", and only `--members` and `--catalog` need
bringing up to date. Neither lists a data group for a router, and nothing says that a router must be running.
Cause: only routers copy a group's new addresses into the catalog (`correct_addresses` in router/src/routing/memberships.rs), and they hear of
them only from an address that they know. A replacement neither waits for that nor refuses to take the last listed address.
`add_group` refuses addresses of which none is listed (`is_named_by`), though those nodes have the listed incarnation.

A fix may refuse or hold up the replacement instead. CONTROL=1 leaves one router running.
"""
import contextlib
import os
import subprocess

import pymongo
from _cluster import BINARY, Cluster, run, shard_by_range
from _members import kill

IS_CONTROL = os.environ.get("CONTROL") == "1"


def replace(cluster, node):
    with contextlib.suppress(subprocess.TimeoutExpired):
        command = [BINARY, "cluster", "replace", "--dir", cluster.dir, node["name"]]
        return subprocess.run(command, capture_output=True, timeout=20).returncode == 0
    return False


def count(cluster, seconds):
    try:
        return cluster.client(timeoutMS=1000 * seconds).freight.pallets.count_documents({})
    except pymongo.errors.PyMongoError:
        return None


def finding():
    with Cluster(2, cache_mib=64) as cluster:
        client = cluster.client()
        shard_by_range(client, "freight.pallets", "_id", 50)
        client.freight.pallets.insert_many({"_id": id} for id in range(100))
        stopped = cluster.routers()[IS_CONTROL:]
        kill(cluster, *stopped)
        replaced = all(replace(cluster, node) for node in cluster.nodes("g1"))
        for router in stopped:
            cluster.cli("start", router["name"])
        if count(cluster, 30) == 100:
            return False, f"all 100 documents are read; every replacement had finished: {replaced}"
        host = "g1/" + ",".join(f"{node['ip']}:7400" for node in cluster.nodes("g1"))
        try:
            answer = cluster.client(timeoutMS=10_000).admin.command("addShard", host)["ok"]
        except pymongo.errors.PyMongoError as error:
            answer = str(error)[:50]
        states = sorted(node["state"] for node in cluster.nodes("g1"))
        return True, f"g1's members are {states}, but no router has reached them in 30 s; addShard with their addresses gave: {answer}"


run(finding)
