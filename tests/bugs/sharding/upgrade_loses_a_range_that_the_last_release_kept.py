"""0.4.0 keeps a range for a member of its recipient that is down. The cluster is upgraded with a full stop.

This build keeps no ranges and sends none again. If that member just comes back, every document must be there, and the copies must go.
If it is vouched for instead, the collection must give no short answer.

Promise: after vouching, only the "latest writes" may be missing (docs/operate/runbooks.md).

It checks a rule, and was never seen to fail in a release.
"""
from _backups import waybill
from _cluster import require, run, shard_by_range
from _members import await_caught_up, kill, read_ids, roles
from _survivor import Survivor
from _upgrades import former_cluster, stop_and_start

EVERYTHING = set(range(101))


def finalize(cluster):
    return waybill("cluster", "finalize", "--dir", cluster.dir).returncode == 0


def with_pallets(cluster):
    client = cluster.client()
    shard_by_range(client, "freight.pallets", "_id", 100)
    client.freight.pallets.insert_many({"_id": number} for number in EVERYTHING)
    return lambda: client.admin.command("moveChunk", "freight.pallets", find={"_id": 0}, to="g1")


def is_lost_by_vouching():
    with former_cluster(groups=2, cache_mib=64) as cluster:
        move = with_pallets(cluster)
        with Survivor(cluster, "g1"):
            move()
            others = [process for process in cluster.processes() if process.get("group") != "g1"]
            kill(cluster, *others)
            for process in others:
                cluster.cli("start", process["name"])
        return read_ids(cluster, 3) not in (None, EVERYTHING)


def is_lost_by_waiting():
    with former_cluster(groups=2, cache_mib=64) as cluster:
        move, away = with_pallets(cluster), roles(cluster, "g1")[2]
        kill(cluster, away)
        move()
        stop_and_start(cluster)
        await_caught_up(cluster, away)
        require(lambda: finalize(cluster), "the upgrade to be finalised")
        require(lambda: cluster.client().admin.command("balancerStatus")["orphanSweeps"] == 0, "the copies to be deleted")
        return read_ids(cluster) != EVERYTHING


def finding():
    lost = [way.__name__ for way in (is_lost_by_vouching, is_lost_by_waiting) if way()]
    return bool(lost), f"documents were lost in these ways: {lost}"


run(finding)
