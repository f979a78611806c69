"""A router that starts while the catalog's sound members are silent follows a replaced machine, and a read misses acknowledged writes.

The catalog's member 3 is replaced, and the catalog grows to five. A new collection then takes 50 writes. Members 1 and 2 reboot, on a copy from before the
replacement and on an empty disk, while the other three are silent, member 3's old machine is switched on, and the routers restart. Nobody vouches.
Those three elect under the old membership, the routers follow them, and the collection is read as empty.

Promises broken: P50, that the old node is never heeded again; P52 and P25.

Cause: routers refuse an outdated membership by what they remember, or by what the catalog has recorded. A new router has neither for the catalog's own group
(journal/decisions/outdated-memberships.md).

With CONTROL=1 the old machine stays off, and the read waits for the sound members.
"""
import os
import shutil

from _cluster import Cluster, paused, run
from _disks import IS_CONTROL
from _members import ByHand, await_caught_up, command_of, kill, read_ids, roles

WRITES = set(range(50))


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        client.freight.trucks.insert_one({})
        second, first, old = roles(cluster, "catalog")
        old_command, image, routers = command_of(old), os.path.join(cluster.temp, "image"), cluster.routers()
        await_caught_up(cluster, first, second, old)
        kill(cluster, first)
        shutil.copytree(first["data_dir"], image)
        cluster.cli("start", first["name"])
        await_caught_up(cluster, first)
        kill(cluster, old)
        cluster.cli("replace", old["name"])
        cluster.cli("grow", "catalog")
        client.freight.pallets.insert_many({"_id": key} for key in WRITES)

        failed = {node["name"] for node in (first, second, old)}
        sound = [node["pid"] for node in cluster.nodes("catalog") if node["name"] not in failed]
        kill(cluster, first, second, *routers)
        with paused(sound):
            for node in (first, second):
                shutil.rmtree(node["data_dir"])
            shutil.copytree(image, first["data_dir"])
            for node in (first, second, old):
                os.remove(node["mark_file"])
            with ByHand(["true"] if IS_CONTROL else old_command):
                for process in (first, second, *routers):
                    cluster.cli("start", process["name"])
                ids = read_ids(cluster, 20)
        if ids is None:
            ids = read_ids(cluster, 30)
        assert ids is not None, "the catalog did not come back"
        return bool(WRITES - ids), f"a read missed {len(WRITES - ids)} of {len(WRITES)} acknowledged writes"


run(finding)
