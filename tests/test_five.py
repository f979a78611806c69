"""Groups of five: growing, losing two members, replacing one meanwhile, and shrinking."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import Cluster, eventually, fails
from pymongo import MongoClient

pytestmark = pytest.mark.waybill_only


def write(client):
    with client.start_session() as session:
        session.with_transaction(lambda it: client.freight.parcels.insert_one({}, session=it))


def listed(client):
    return len(client.config.shards.find_one()["host"].split(","))


def test_a_group_grows_bears_two_losses_and_shrinks():
    with Cluster.running(groups=1) as cluster, MongoClient(cluster.uri) as client:
        write(client)
        for group in ["g0", "catalog"]:
            assert cluster.run("grow", group).split() == [f"{group}-d", f"{group}-e"]
        eventually(lambda: listed(client) == 5, "the catalog has all five")
        with cluster.killed("catalog-a"), cluster.killed("catalog-b"), cluster.killed("g0-a"):
            cluster.kill("g0-b")
            cluster.restart("router-0")
            with cluster.router(0) as restarted:
                write(restarted)
            assert cluster.run("replace", "g0-b").strip() == "g0-f"
            with fails(50, mentioning="members 1, 2 and 3"):
                client.admin.command("shrinkGroup", "g0", maxTimeMS=500)
        cluster.run("shrink", "g0")
        eventually(lambda: listed(client) == 3, "the catalog has three")
        with cluster.killed(cluster.primary("g0")):
            write(client)
        client.admin.command("shrinkGroup", "catalog")
        eventually(lambda: not any(cluster.process(f"catalog-{it}")["pid"] for it in "de"), "both have stopped by themselves")
        cluster.run("shrink", "catalog")
        assert cluster.run("grow", "g0").split() == ["g0-g", "g0-h"]
        assert client.freight.parcels.count_documents({}) == 3


def wipe(cluster, names):
    """Kills them and deletes their data. Returns their command lines."""
    pids = [cluster.process(name)["pid"] for name in names]
    commands = [Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] for pid in pids]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: not any(cluster.process(name)["pid"] for name in names), "they are gone")
    for command in commands:
        shutil.rmtree(command[command.index("--data-dir") + 1])
    return [[word for word in command if word != "--new-group"] for command in commands]


def start(cluster, names):
    for name in names:
        cluster.run("start", name)


def are_well(cluster, names):
    return all(cluster.process(name)["state"] in ("primary", "backup") for name in names)


def test_a_group_of_five_loses_two_disks_then_three_then_all():
    with Cluster.running(groups=1) as cluster, MongoClient(cluster.uri) as client:
        names = [f"g0-{letter}" for letter in "abcde"]
        write(client)
        cluster.run("grow", "g0")
        wipe(cluster, names[:2])
        start(cluster, names[:2])
        eventually(lambda: are_well(cluster, names), "two founders have caught up")

        wipe(cluster, names[:3])
        start(cluster, names[:3])
        for name in names[:3]:
            eventually(lambda it=name: "vouch for member 4" in str(cluster.process(it)), "it names a survivor")
        cluster.run("vouch", "g0-d", "--accept-data-loss")
        eventually(lambda: are_well(cluster, names), "three founders have caught up")
        assert client.freight.parcels.count_documents({}) == 1

        eventually(lambda: listed(client) == 5, "the catalog has all five")
        host = client.config.shards.find_one()["host"]
        founders = [subprocess.Popen([*command, "--new-group"]) for command in wipe(cluster, names)[:3]]
        cluster.expects_dead.update(names[:3])
        try:
            start(cluster, names[3:])
            eventually(lambda: are_well(cluster, names[3:]), "the new group has grown")
            client.admin.command("addShard", host, acceptDataLoss=True)
            founders[0].kill()
            founders[1].kill()
            with MongoClient(cluster.uri) as later:
                write(later)
                assert (later.freight.parcels.count_documents({}), listed(later)) == (1, 5)
        finally:
            for founder in founders:
                founder.kill()
                founder.wait()


def test_a_router_that_cannot_read_the_catalog_does_not_deny_a_group():
    with Cluster.running(groups=1) as cluster:
        with cluster.killed("catalog-a"), cluster.killed("catalog-b"):
            cluster.restart("router-0")
            with cluster.router(0) as restarted, fails(50):
                restarted.admin.command("shrinkGroup", "g0", maxTimeMS=500)
        with cluster.router(0) as client, fails(70):
            client.admin.command("shrinkGroup", "g7")
