"""A router that has just started follows an outdated membership, if anyone has ever vouched for a disk of that group, however long before.

A member reboots while another is down, and the operator vouches for its current disk. Nothing is lost, and all three are well again. Later, member 3 is replaced,
and the group grows to five and acknowledges 50 writes. Members 1 and 2 then reboot, on a copy from before the replacement and on an empty disk, while the
other three are silent, member 3's old machine is switched on, and the routers restart. Nobody vouches now. A read misses all 50 writes, and a write
is acknowledged that is gone once the sound members are back. The control leaves out only the early vouching.

Promises broken: P50 (docs/operate/repair.md: "routers follow none of them"), P52, P1 and P25.

Cause: crates/router/src/routing/directory.rs notes the catalog's membership version with term 0. `Vintage::is_outdated_by` excuses a node whose term
`was_vouched_since` that one, which is true of every term after the group's first vouching."""
import contextlib
import os
import shutil
import time

import pymongo

from _cluster import Cluster, ClusterError, paused, require, run
from _disks import IS_CONTROL
from _members import ByHand, await_caught_up, command_of, kill, read_ids

WRITES = set(range(50))


def is_vouched(cluster, node):
    with contextlib.suppress(ClusterError):
        cluster.cli("vouch", node["name"], "--accept-data-loss")
        return True


def is_acknowledged(cluster, id):
    with contextlib.suppress(pymongo.errors.PyMongoError):
        return cluster.client(timeoutMS=5000).freight.pallets.insert_one({"_id": id}).acknowledged


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        pallets = cluster.client().freight.pallets
        pallets.insert_one({"_id": "first"})
        first, second, old = cluster.nodes("g0")
        old_command, image, routers = command_of(old), os.path.join(cluster.temp, "image"), cluster.routers()
        kill(cluster, first, second)
        os.remove(first["mark_file"])
        cluster.cli("start", first["name"])
        if not IS_CONTROL:
            require(lambda: is_vouched(cluster, first), "the vouching")
            await_caught_up(cluster, first)
        cluster.cli("start", second["name"])
        await_caught_up(cluster, first, second, old)
        pallets.insert_one({"_id": "second"})

        kill(cluster, first)
        shutil.copytree(first["data_dir"], image)
        cluster.cli("start", first["name"])
        await_caught_up(cluster, first)
        kill(cluster, old)
        cluster.primary("g0")
        cluster.cli("replace", old["name"])
        cluster.cli("grow", "g0")
        for id in WRITES:
            pallets.insert_one({"_id": id})
        time.sleep(3)  # Routers copy the membership into the catalog.

        sound = [node["pid"] for node in cluster.nodes("g0")[2:]]
        kill(cluster, first, second, *routers)
        with paused(sound):
            for node in (first, second):
                shutil.rmtree(node["data_dir"])
            shutil.copytree(image, first["data_dir"])
            for node in (first, second, old):
                os.remove(node["mark_file"])
            for process in (first, second, *routers):
                cluster.cli("start", process["name"])
            with ByHand(old_command):
                during = read_ids(cluster, 10)
                expected = WRITES | ({"late"} if during is not None and is_acknowledged(cluster, "late") else set())
        time.sleep(3)
        after = read_ids(cluster, 15)
        assert after is not None, "the group did not come back"
        missed = set() if during is None else WRITES - during
        return bool(missed or expected - after), f"a read missed {len(missed)} of 50 acknowledged writes; with all five back, {len(expected - after)} of {len(expected)} are missing"


run(finding)
