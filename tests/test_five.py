"""Groups of five: growing, losing two members, replacing one meanwhile, and shrinking."""

import os
import signal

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
            os.kill(cluster.process("g0-b")["pid"], signal.SIGKILL)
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
