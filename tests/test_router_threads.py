"""A router passes its clients from thread to thread as its load changes, and they notice nothing."""

import os
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from harness import Cluster, eventually

pytestmark = pytest.mark.waybill_only

PASSWORD = "a long enough password"
# The router does all of this work itself.
COSTLY = [{"$documents": [{}] * 8}, {"$project": {"n": {"$sum": {"$range": [{"$ifNull": ["$a", 0]}, 100_000]}}}}]


def metric(router, name):
    page = urllib.request.urlopen(router["http"] + "/metrics", timeout=30).read().decode()
    return next(float(line.split()[1]) for line in page.splitlines() if line.startswith(f"waybill_{name} "))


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
