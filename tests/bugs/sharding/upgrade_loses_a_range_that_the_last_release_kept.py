"""0.4.0 keeps a range for a member of its recipient that is down. Some processes are upgraded, and that member is then vouched for.

This build keeps no ranges and sends none again. So it must leave the donor's copies alone, refuse to finalise, and give no short answer.
Going back to 0.4.0 must bring every document, and the upgrade must then end. If the member just comes back, it must end with no going back.

Promise: after vouching, only the "latest writes" may be missing (docs/operate/runbooks.md), and an upgrade can be undone (docs/operate/upgrading.md).

It checks a rule, and was never seen to fail in a release.
"""
import time

from _backups import waybill
from _cluster import BINARY, require, run, shard_by_range
from _members import await_caught_up, kill, latest, read_ids, roles
from _survivor import Survivor
from _upgrades import LAST, last_cluster

EVERYTHING = set(range(101))


def restart_as(cluster, build, processes):
    cluster.binary = build
    for process in processes:
        if latest(cluster, process)["pid"]:
            kill(cluster, process)
        cluster.cli("start", process["name"])


def finalize(cluster):
    return waybill("cluster", "finalize", "--dir", cluster.dir).returncode == 0


def with_pallets(cluster):
    client = cluster.client()
    shard_by_range(client, "freight.pallets", "_id", 100)
    client.freight.pallets.insert_many({"_id": number} for number in EVERYTHING)
    return lambda: client.admin.command("moveChunk", "freight.pallets", find={"_id": 0}, to="g1")


def is_lost_by_vouching(upgraded):
    with last_cluster(groups=2, cache_mib=64) as cluster:
        move = with_pallets(cluster)
        parts = {"routers": cluster.routers(), **{group: cluster.nodes(group) for group in ("catalog", "g0", "g1")}}
        with Survivor(cluster, "g1"):
            move()
            restart_as(cluster, BINARY, [process for part in upgraded if part != "g1" for process in parts[part]])
            cluster.primary("g0")
            time.sleep(2)
            cluster.binary = BINARY if "g1" in upgraded else LAST
        if read_ids(cluster, 3) not in (None, EVERYTHING) or finalize(cluster):
            return True
        everyone = [process for part in parts.values() for process in part]
        restart_as(cluster, LAST, [process for part in upgraded for process in parts[part]])
        if require(lambda: read_ids(cluster), "a read", 60) != EVERYTHING:
            return True
        restart_as(cluster, BINARY, everyone)
        require(lambda: finalize(cluster), "the upgrade to be finalised")
        return read_ids(cluster) != EVERYTHING


def is_lost_by_waiting():
    with last_cluster(groups=2, cache_mib=64) as cluster:
        move, away = with_pallets(cluster), roles(cluster, "g1")[2]
        kill(cluster, away)
        move()
        restart_as(cluster, BINARY, cluster.processes())
        await_caught_up(cluster, away)
        require(lambda: finalize(cluster), "the upgrade to be finalised")
        require(lambda: cluster.client().admin.command("balancerStatus")["orphanSweeps"] == 0, "the copies to be deleted")
        return read_ids(cluster) != EVERYTHING


def finding():
    mixes = [("routers", "catalog", "g0", "g1"), ("routers",), ("g0",), ("g1",)]
    lost = [mix for mix in mixes if is_lost_by_vouching(mix)] + ["a member that came back"] * is_lost_by_waiting()
    return bool(lost), f"documents were lost with these upgraded: {lost}"


run(finding)
