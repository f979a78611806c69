"""A member's own, current disk is wiped, if the member stopped while it waited at the restart gate and the members then changed.

In a group of five, member 3 reboots while 4 and 5 are down. It waits at the gate, and is stopped again. Members 4 and 5 come back, and member 5 is replaced.
Then member 3 starts on the disk that it has always had. It takes the disk for lost, wipes its store, and reports writes given up.
In the control it is not started that first time, and keeps its disk.

Promise broken: a member that only missed a change keeps its disk (journal/decisions/outdated-memberships.md); a sound disk counts as one of the two that P52 bears.

Cause: peers record the disk generation that a run claims at the gate, but the run stores it only on passing. The next run draws another, so
`has_held_or_claimed` in crates/replica/src/disk_generation.rs fails, and `handle_in_doubt` counts each answer as a denial."""
import os
import time

from _cluster import Cluster, run
from _disks import IS_CONTROL
from _members import await_caught_up, kill


def start(cluster, *nodes):
    for node in nodes:
        cluster.cli("start", node["name"])


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        cluster.cli("grow", "g0")
        cluster.client().freight.pallets.insert_one({"_id": "first"})
        third, fourth, fifth = cluster.nodes("g0")[2:]
        kill(cluster, third, fourth, fifth)
        os.remove(third["mark_file"])
        if not IS_CONTROL:
            start(cluster, third)
            time.sleep(2)
            kill(cluster, third)
        start(cluster, fourth, fifth)
        await_caught_up(cluster, fourth, fifth)
        cluster.primary("g0")
        cluster.cli("replace", fifth["name"])
        start(cluster, third)
        await_caught_up(cluster, third)
        logs = "".join(path.read_text() for path in cluster.log_files() if third["name"] in path.name)
        assert logs, "no log was found"
        is_wiped = "do not know this disk" in logs
        return is_wiped, f"the sound member {'wiped' if is_wiped else 'kept'} its store, and {'reported' if 'have been set aside' in logs else 'reported no'} writes given up"


run(finding)
