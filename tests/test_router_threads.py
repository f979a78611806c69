"""A router passes its clients from thread to thread as its load changes, and they notice nothing."""

import contextlib
import os
import resource
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
import raw
from harness import WAYBILL, Cluster, eventually, free_ports

pytestmark = pytest.mark.waybill_only

PASSWORD = "a long enough password"
# The router does all of this work itself.
COSTLY = [{"$documents": [{}] * 8}, {"$project": {"n": {"$sum": {"$range": [{"$ifNull": ["$a", 0]}, 100_000]}}}}]


def metric(router, name):
    page = urllib.request.urlopen(router["http"] + "/metrics", timeout=30).read().decode()
    return next(float(line.split()[1]) for line in page.splitlines() if line.startswith(f"waybill_{name} "))


@contextlib.contextmanager
def filled(port, clients, *commands):
    """Keeps so many of a router's threads full. Each client also sends these commands, which must succeed."""
    stop = threading.Event()

    def work():
        with raw.Connection(port) as connection:
            while not stop.is_set():
                for command in {"aggregate": 1, "pipeline": COSTLY, "cursor": {}}, *commands:
                    reply = connection.command("db", command)
                    assert reply["ok"], reply

    with ThreadPoolExecutor(clients) as pool:
        running = [pool.submit(work) for _ in range(clients)]
        try:
            yield
        finally:
            stop.set()
        for one in running:
            one.result()


def test_clients_keep_their_logins_cursors_and_transactions_as_threads_are_added():
    stop = threading.Event()

    def work(cluster, number):
        options = {"maxPoolSize": 1, "retryReads": False, "retryWrites": False}
        with cluster.router(0, username="admin", password=PASSWORD, **options) as client:
            own, rounds = client.db[f"c{number}"], 0
            own.insert_many([{"_id": key, "n": 0} for key in range(4)])
            connection = client.admin.command("hello")["connectionId"]
            while not stop.is_set():
                cursor = own.find(sort=[("_id", 1)], batch_size=2)
                assert next(cursor) == {"_id": 0, "n": rounds}
                with client.start_session() as session, session.start_transaction():
                    own.update_one({"_id": 0}, {"$inc": {"n": 1}}, session=session)
                    assert list(client.db.aggregate(COSTLY)) == [{"n": sum(range(100_000))}] * 8
                rounds += 1
                assert [document["_id"] for document in cursor] == [1, 2, 3]
            assert client.admin.command("hello")["connectionId"] == connection
            users = client.admin.command("connectionStatus")["authInfo"]["authenticatedUsers"]
            assert users == [{"user": "admin", "db": "admin"}]

    with (
        mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD),
        Cluster.running(groups=1, settings={"auth": "true", "router_threads": 8}) as cluster,
        ThreadPoolExecutor(6) as pool,
    ):
        router = cluster.process("router-0")
        clients = [pool.submit(work, cluster, number) for number in range(6)]

        def has_spread():
            return metric(router, "threads_started") == 8 and metric(router, "connections_moved_total") >= 6

        try:
            eventually(lambda: any(one.done() for one in clients) or has_spread(), "the router uses more threads")
        finally:
            stop.set()
        for one in clients:
            one.result()


def test_a_thread_that_cannot_make_its_links_gets_no_clients():
    with Cluster.running(groups=1, settings={"router_threads": 8}) as cluster, contextlib.ExitStack() as stack:
        router, nodes = cluster.process("router-0"), [one for one in cluster.processes() if one.get("group")]
        with cluster.router(1) as client:
            client.db.things.insert_one({})
        catalog = ",".join(f"{node['ip']}:7400" for node in nodes if node["group"] == "catalog")
        command = [WAYBILL, "router", "--cluster", cluster.name, "--catalog", catalog, "--set=router_threads=256"]
        for port in [stack.enter_context(free_ports()) for _ in range(2)]:
            addresses = ["--listen", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + 1}"]
            stack.callback(stack.enter_context(subprocess.Popen(command + addresses, stderr=subprocess.DEVNULL)).kill)
        eventually(lambda: all(metric(node, "links") > 32 for node in nodes), "two more routers have made their links")
        for node in nodes:
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (128, 128))
        # The first four threads share the connections that they have, and the next four are refused theirs.
        with filled(router["port"], 8, {"find": "things"}):
            eventually(lambda: metric(router, "threads_started") == 8, "more threads start")
            time.sleep(2)
        crowd = [stack.enter_context(raw.Connection(router["port"])) for _ in range(800)]
        assert all(one.command("db", {"find": "things"})["ok"] for one in crowd[-8:])


def test_threads_that_have_not_started_take_no_part_of_the_memory_for_logins():
    with (
        mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD),
        Cluster.running(groups=1, settings={"auth": "true", "router_threads": 8}) as cluster,
        contextlib.ExitStack() as stack,
    ):
        hello = raw.message({"hello": 1, "comment": "x" * 16_000, "$db": "admin"})
        crowd = [stack.enter_context(raw.Connection(cluster.ports[0])) for _ in range(900)]
        for one in crowd * 2:
            one.send(hello)
            assert one.receive(), "they have sent a third of what is allowed"


def test_a_router_starts_no_threads_whose_links_would_take_its_last_descriptors():
    with Cluster.running(groups=3, settings={"router_threads": 8}) as cluster:
        router = cluster.process("router-0")
        resource.prlimit(router["pid"], resource.RLIMIT_NOFILE, (96, 96))
        with filled(router["port"], 6):
            time.sleep(3)
            assert len(os.listdir(f"/proc/{router['pid']}/fd")) <= 96 * 3 // 4
            assert urllib.request.urlopen(router["http"] + "/health", timeout=30).status == 200
