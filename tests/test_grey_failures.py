"""Members and routers that are neither well nor dead. Cutting links needs nftables, and root."""

import contextlib
import time

import bson
import pytest
import raw
from harness import eventually, fails, free_ports
from pymongo import MongoClient
from test_router_threads import filled, metric
from test_tls import waybill

from drills.cluster import Cluster
from drills.launcher import run

pytestmark = pytest.mark.waybill_only

PROMISED_SECONDS = 10
NOT_TO_BE_CHOSEN = 11602
PASSWORD = "admin-s3cret"


@pytest.fixture(scope="module")
def cluster():
    with free_ports() as port, Cluster(port, groups=1, settings={"cache_mib": 64, "test_commands": True}) as running:
        if why := running.firewall.why_unavailable():
            pytest.skip(why)
        yield running


@pytest.fixture
def clients(cluster):
    """One for each router."""
    cluster.wait_until_healthy()
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(MongoClient("127.0.0.1", router.port)) for router in cluster.routers()]
        for client in clients:
            write(client)
        yield clients


def write(client):
    def move(session):
        client.freight.counters.update_one({"_id": 0}, {"$inc": {"n": 1}}, upsert=True, session=session)

    started = time.monotonic()
    with client.start_session() as session:
        session.with_transaction(move)
    assert time.monotonic() - started < PROMISED_SECONDS


def test_a_primary_that_no_router_reaches_hands_over(cluster, clients):
    old = cluster.primary("g0")
    with cluster.firewall.cut([old], cluster.routers()):
        cut_at = time.monotonic()
        for client in clients:
            write(client)
        eventually(lambda: cluster.primary("g0").name != old.name, "another member leads")
        assert time.monotonic() - cut_at < PROMISED_SECONDS


def test_one_routers_bad_link_moves_no_primary_and_shows_in_the_status(cluster, clients):
    primary = cluster.primary("g0")
    with cluster.firewall.cut([primary], cluster.routers()[:1]):
        until = time.monotonic() + 6
        while time.monotonic() < until:
            for client in clients:
                write(client)
        assert "only through a secondary: g0" in cluster.run("status")
        assert cluster.primary("g0").name == primary.name
    eventually(lambda: "Every group has a primary" in cluster.run("status"), "the direct link is used again")


def test_a_bad_link_moves_no_primary_though_its_router_has_most_of_the_threads():
    with free_ports() as port, Cluster(port, groups=1, settings={"cache_mib": 64, "router_threads": 8}) as cluster:
        if why := cluster.firewall.why_unavailable():
            pytest.skip(why)
        busy = cluster.routers()[0]
        with filled(busy.port, 4):
            eventually(lambda: metric({"http": busy.http}, "threads_started") > 4, "it starts more threads")
        cluster.wait_until_healthy()
        primary = cluster.primary("g0")
        with MongoClient("127.0.0.1", busy.port) as client, cluster.firewall.cut([primary], [busy]):
            until = time.monotonic() + 8
            while time.monotonic() < until:
                write(client)
            assert cluster.primary("g0").term == primary.term


@pytest.mark.parametrize("path", ["relayed", "cut behind it"])
def test_a_request_that_stops_a_primary_stops_no_other_whichever_way_it_came(cluster, clients, path):
    primary, faults = cluster.primary("g0"), clients[0].freight.faults
    faults.replace_one({"_id": 1}, {"fault": "abort"}, upsert=True)
    try:
        with cluster.firewall.cut([primary], cluster.routers()[:1], one_way=path != "relayed"):
            if path == "relayed":
                assert faults.find_one({"_id": 1})
            with fails(900_001):
                faults.find_one({"$expr": {"$_testFault": "$fault"}})
        write(clients[0])
        assert len([member for member in cluster.members("g0") if member.pid]) == 2
    finally:
        cluster.up()


def test_drivers_leave_a_router_that_is_cut_off(cluster, clients):
    lost = cluster.routers()[0]
    with MongoClient(cluster.uri) as client:
        eventually(lambda: len(client.nodes) == 2, "the driver knows both routers")
        with cluster.firewall.cut([lost], [process for process in cluster.status() if process.kind == "node"]):
            cut_at = time.monotonic()
            for key in range(40):
                client.freight.pallets.insert_one({"_id": key})
            eventually(lambda: len(client.nodes) == 1, "the driver leaves the router")
            assert time.monotonic() - cut_at < PROMISED_SECONDS
            eventually(lambda: cluster.process(lost.name).state == "cut off", "the status shows it")
            said = waybill("cluster", "status", "--uri", f"mongodb://127.0.0.1:{lost.port}")
            assert "NO PRIMARY" in said.stdout and said.returncode == 3
    write(clients[0])


def test_a_cut_off_router_turns_nodes_transactions_away_with_a_code_that_keeps_its_pool(cluster, clients):
    lost = cluster.routers()[0]
    with raw.Connection(lost.port) as connection:
        assert connection.command("admin", {"hello": 1, "client": {"driver": {"name": "nodejs", "version": "7"}}})["ok"]
        with cluster.firewall.cut([lost], [process for process in cluster.status() if process.kind == "node"]):
            transaction = {"lsid": raw.new_session(), "txnNumber": bson.Int64(1), "autocommit": False}
            refusal = connection.command("freight", {"insert": "pallets", "documents": [{}], "startTransaction": True, **transaction})
            assert (refusal["code"], refusal["errorLabels"]) == (NOT_TO_BE_CHOSEN, ["TransientTransactionError"])
            assert connection.command("admin", {"hello": 1})["ok"]
    write(clients[0])


def test_a_router_that_alone_is_cut_off_from_the_catalog_stops_honouring_roles(monkeypatch):
    monkeypatch.setenv("WAYBILL_ADMIN_PASSWORD", PASSWORD)
    settings = {"cache_mib": 64, "auth": True, "stale_roles_s": 2}
    with free_ports() as port, Cluster(port, groups=1, settings=settings) as cluster, contextlib.ExitStack() as stack:
        if why := cluster.firewall.why_unavailable():
            pytest.skip(why)
        routers = cluster.routers()
        lost, well = (stack.enter_context(MongoClient("127.0.0.1", it.port, username="admin", password=PASSWORD)) for it in routers)
        lost.freight.pallets.insert_one({})

        def find(client):
            return client.freight.command("find", "pallets", check=False)

        with cluster.firewall.cut(routers[:1], cluster.members("catalog")):
            eventually(lambda: not find(lost)["ok"], "it refuses")
            with fails(6, mentioning="stale_roles_s"):
                lost.freight.command("find", "pallets")
            assert find(well)["ok"] and lost.admin.command("ping")["ok"]
        eventually(lambda: find(lost)["ok"], "it serves again")


def test_a_router_that_cannot_read_the_preferred_zone_does_not_fight_for_the_old_one():
    with free_ports() as port, Cluster(port, groups=1, settings={"cache_mib": 64}) as cluster:
        if why := cluster.firewall.why_unavailable():
            pytest.skip(why)
        cluster.down()
        cluster.run("up", "--detach", "--zones")
        lost, well = cluster.routers()

        def prefer(letter):
            with MongoClient("127.0.0.1", well.port) as client:
                eventually(lambda: client.admin.command("preferZone", f"zone-{letter}", check=False)["ok"], "it is accepted")
            eventually(lambda: cluster.primary("g0").name == f"g0-{letter}", "that zone leads")

        prefer("a")
        time.sleep(2)
        with cluster.firewall.cut([lost], cluster.members("catalog")):
            prefer("b")
            term = cluster.primary("g0").term
            time.sleep(25)
            # It may pull the lead back once, before it doubts what it read.
            assert cluster.primary("g0").term <= term + 2
