"""What one client, or a crowd of them, can make a router or a node hold, and for how long."""

import contextlib
import json
import os
import resource
import socket
import struct
import subprocess
import time
import urllib.request
import zlib
from pathlib import Path
from unittest import mock

import pytest
from bson import Int64
import raw
from harness import TRANSIENT, WAYBILL, Cluster, eventually, fails, free_ports
from pymongo.errors import OperationFailure

PASSWORD = "admin-s3cret"
LIMITS = {"connections_max": 40, "cursors_max": 10, "client_timeout_s": 2, "transaction_lifetime_s": 2}


@pytest.fixture(scope="module")
def strict():
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
            yield stack.enter_context(Cluster.running(groups=1, settings={"auth": "true", **LIMITS}))


@pytest.fixture
def admin(strict):
    with strict.router(0, username="admin", password=PASSWORD) as connected:
        yield connected


@pytest.fixture(scope="module")
def plain():
    with Cluster.running(groups=1, settings={"client_buffers_mib": 64}) as running:
        yield running


def logs(cluster, name, words):
    eventually(lambda: words in Path(cluster.process(name)["log_file"]).read_text(), f"{name} logs {words!r}")


def peak_mib(process):
    lines = Path(f"/proc/{process['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) / 1024


def test_a_client_beyond_the_limit_is_told_why(strict):
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(raw.Connection(strict.ports[1])) for _ in range(LIMITS["connections_max"])]
        assert all(one.command("admin", {"ping": 1})["ok"] for one in crowd)
        with raw.Connection(strict.ports[1]) as late:
            assert "connections_max" in late.command("admin", {"hello": 1})["errmsg"]
            assert late.receive() is None
        assert crowd[0].command("admin", {"ping": 1})["ok"]
    with strict.router(1) as later:
        later.admin.command("ping")


def test_a_full_router_frees_the_locks_of_a_client_that_cannot_come_back():
    settings = {"connections_max": 20, "transaction_lifetime_s": 240}
    with Cluster.running(groups=1, settings=settings) as cluster, cluster.router(1) as bystander, contextlib.ExitStack() as stack:
        bystander.db.stock.insert_many({"_id": name} for name in ("hub", "riga"))
        kept, sessions = stack.enter_context(raw.Connection(cluster.ports[0])), {"hub": raw.new_session(), "riga": raw.new_session()}

        def send(name, database="db", **command):
            return kept.command(database, {**command, "lsid": sessions[name], "txnNumber": Int64(1), "autocommit": False})

        def take(name, **more):
            return send(name, findAndModify="stock", query={"_id": name}, update={"$set": {"held": True}}, **more)

        assert all(take(name, startTransaction=True)["ok"] for name in sessions)
        while stack.enter_context(raw.Connection(cluster.ports[0])).command("admin", {"hello": 1})["ok"]:
            pass

        def is_free():
            assert take("riga")["ok"]
            return bystander.db.command("findAndModify", "stock", query={"_id": "hub"}, remove=True, maxTimeMS=200, check=False)["ok"]

        eventually(is_free, "the idle transaction is aborted", seconds=40)
        assert send("riga", "admin", commitTransaction=1)["ok"]
        assert send("hub", "admin", commitTransaction=1)["errorLabels"] == [TRANSIENT]


def test_strangers_at_one_address_leave_room_for_others():
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
            cluster = stack.enter_context(Cluster.running(groups=1, settings={"auth": "true", "connections_max": 300}))
        crowd = [stack.enter_context(raw.Connection(cluster.ports[1], source="127.0.0.2")) for _ in range(400)]
        assert crowd[0].command("admin", {"ping": 1})["ok"]
        with cluster.router(1, username="admin", password=PASSWORD, serverSelectionTimeoutMS=10_000) as user:
            user.shop.things.insert_one({})
        logs(cluster, "router-1", "have not logged in")


@pytest.mark.parametrize("hoard", ["unfinished", "running", "compressed"])
def test_strangers_that_hold_memory_are_closed_and_monitors_and_users_are_not(hoard):
    settings = {"auth": "true", "router_threads": 1, "client_timeout_s": 600}
    with contextlib.ExitStack() as stack:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
            cluster = stack.enter_context(Cluster.running(groups=1, settings=settings))
        user = stack.enter_context(cluster.router(0, username="admin", password=PASSWORD, retryReads=False))
        assert user.admin.command("ping", comment="x" * 1_000_000)["ok"]
        monitor = stack.enter_context(raw.Connection(cluster.ports[0]))
        for _ in range(200):
            version = monitor.command("admin", {"hello": 1})["topologyVersion"]
        waiting = raw.message({"hello": 1, "topologyVersion": version, "maxAwaitTimeMS": 10**9, "pad": "x" * 16_000, "$db": "admin"})
        packed = raw.frame(raw.OP_COMPRESSED, struct.pack("<iiB", raw.OP_MSG, len(waiting) - 16, 2) + zlib.compress(waiting[16:]))
        crowd = []
        for _ in range(3000):
            crowd.append(stack.enter_context(raw.Connection(cluster.ports[0])))
            crowd[-1].send({"unfinished": waiting[:-1], "running": waiting, "compressed": packed}[hoard])
        assert crowd[0].receive() is None
        logs(cluster, "router-0", "hold too much memory")
        assert monitor.command("admin", {"hello": 1})["ok"] and user.admin.command("ping")["ok"]
        with cluster.router(0, username="admin", password=PASSWORD) as newcomer:
            newcomer.shop.things.insert_one({})


def test_a_dropped_users_connections_are_strangers():
    settings = {"auth": "true", "router_threads": 1, "client_timeout_s": 2}
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
            cluster = stack.enter_context(Cluster.running(groups=1, settings=settings))
        admin = stack.enter_context(cluster.router(0, username="admin", password=PASSWORD))
        admin.db.command("createUser", "leaver", pwd=PASSWORD, roles=["read"])
        login = {"username": "leaver", "password": PASSWORD, "authSource": "db"}
        one = stack.enter_context(cluster.router(0, **login))
        assert one.admin.command("ping", comment="x" * 100_000)["ok"]
        stack.enter_context(cluster.router(1, **login, minPoolSize=100, maxConnecting=8)).admin.command("ping")

        def connections():
            with urllib.request.urlopen(cluster.process("router-1")["http"] + "/status", timeout=30) as page:
                return json.load(page)["connections"]

        eventually(lambda: connections() >= 100, "its pool is full")
        with raw.Connection(cluster.ports[1]) as silent:
            assert silent.receive() is None, "a review closes this, and sees that the others have logged in"
        admin.db.command("dropUser", "leaver")
        with fails(13, mentioning="16384 bytes"):
            one.admin.command("ping", comment="x" * 100_000)
        logs(cluster, "router-1", "too many connections that have not logged in")
        eventually(lambda: connections() < 80, "most are closed")


def test_a_long_outage_of_the_catalog_refuses_no_user():
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
            cluster = stack.enter_context(Cluster.running(groups=1, settings={"auth": "true", "stale_roles_s": 5}))
        admins = [stack.enter_context(cluster.router(it, username="admin", password=PASSWORD)) for it in range(2)]
        for admin in admins:
            admin.db.things.insert_one({})
        with cluster.killed("catalog-a"), cluster.killed("catalog-b"):
            until = time.monotonic() + 10
            while time.monotonic() < until:
                assert all(admin.db.command("find", "things")["ok"] for admin in admins)
                time.sleep(0.2)


def test_silent_and_slow_clients_are_closed_and_idle_ones_are_not(strict, admin):
    created = admin.admin.command("hello")["connectionId"]
    with raw.Connection(strict.ports[0]) as silent, raw.Connection(strict.ports[0]) as slow:
        assert slow.command("admin", {"ping": 1})["ok"]
        with pytest.raises(OSError):
            for byte in raw.message({"ping": "x" * 600}):
                slow.send(bytes([byte]))
                time.sleep(0.1)
        assert silent.receive() is None
    logs(strict, "router-0", "too slow to send a message")
    logs(strict, "router-0", "never sent a message")
    assert admin.admin.command("hello")["connectionId"] == created


def test_a_stranger_cannot_make_a_router_keep_a_large_message(strict):
    with raw.Connection(strict.ports[0]) as stranger:
        reply = stranger.command("db", {"insert": "things", "documents": [{"a": "x" * (8 << 20)}]})
        assert reply["code"] == 13 and "16384 bytes" in reply["errmsg"]
        assert stranger.command("admin", {"ping": 1})["ok"]


def test_a_strangers_commands_end_with_its_connection(strict, admin):
    router, version = strict.process("router-0"), admin.admin.command("hello")["topologyVersion"]
    waiting = {"hello": 1, "topologyVersion": version, "maxAwaitTimeMS": 10**9, "pad": "x" * 15_000, "$db": "admin"}
    before = peak_mib(router)
    for _ in range(5000):
        with raw.Connection(strict.ports[0]) as stranger:
            stranger.send(raw.message({"ping": 1, "$db": "admin"}) + raw.message(waiting, flags=raw.MORE_TO_COME))
            stranger.receive()
    assert peak_mib(router) - before < 40, "it sent 75 MB"


def test_a_user_with_no_role_is_paced(strict, admin):
    admin.db.command("createUser", "nobody", pwd=PASSWORD, roles=[])
    with strict.router(0, username="nobody", password=PASSWORD, authSource="db") as nobody:
        nobody.admin.command("ping")
        began = time.monotonic()
        for _ in range(101):
            nobody.admin.command("killSessions", [])
        assert time.monotonic() - began >= 0.99


@pytest.mark.parametrize("command", ["transactionStatus", "commitTransaction"])
def test_a_reader_leaves_records_slowly(strict, admin, command):
    admin.db.command("createUser", command, pwd=PASSWORD, roles=["read"])
    with strict.router(0, username=command, password=PASSWORD, authSource="db") as reader, reader.start_session() as session:
        reader.admin.command("ping")
        began = time.monotonic()
        for number in map(Int64, range(1, 102)):
            if command == "transactionStatus":
                reader.admin.command(command, sessionId=session.session_id, transactionNumber=number, user={"user": command, "db": "db"})
            else:
                with fails(251, TRANSIENT):
                    reader.admin.command(command, txnNumber=number, autocommit=False, session=session)
        assert time.monotonic() - began >= 0.99


def test_one_user_may_open_half_of_the_cursors(strict, admin):
    admin.db.things.insert_many({} for _ in range(5))
    others = []
    for name in ("alice", "bob"):
        admin.db.command("createUser", name, pwd=PASSWORD, roles=["read"])
        others.append(strict.router(0, username=name, password=PASSWORD, authSource="db"))

    def open_cursor(client):
        cursor = client.db.things.find(batch_size=1)
        next(cursor)
        return cursor

    with others[0] as alice, others[1] as bob:
        cursors = [open_cursor(alice) for _ in range(5)]
        with fails(96, mentioning="this user has too many open cursors"):
            open_cursor(alice)
        cursors += [open_cursor(bob) for _ in range(5)]
        with fails(96, mentioning="this router has too many open cursors"):
            open_cursor(admin)
        assert len(list(admin.db.things.find())) == 5
        cursors.pop().close()
        open_cursor(admin)


def test_a_users_idle_cursors_leave_memory_for_others():
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
            cluster = stack.enter_context(Cluster.running(groups=1, settings={"auth": "true", "query_memory_mib": 64}))
        admin = stack.enter_context(cluster.router(0, username="admin", password=PASSWORD))
        admin.db.things.insert_many({"text": "x" * 5000} for _ in range(500))
        admin.db.command("createUser", "nobody", pwd=PASSWORD, roles=[])
        nobody = stack.enter_context(cluster.router(0, username="nobody", password=PASSWORD, authSource="db"))
        held = []
        for size in (1 << 20, 200_000, 30_000, 10):
            with fails(146):
                while True:
                    held.append(nobody.db.aggregate([{"$documents": [{"a": "x" * size}] * 2}], batchSize=0))
        cursors = [admin.db.things.find(batch_size=10, sort=[("text", 1)], limit=50), admin.db.things.find()]
        assert [len(list(cursor)) for cursor in cursors] == [50, 500]


@pytest.mark.parametrize("name", ["router-0", "g0-a"])
@pytest.mark.parametrize("sent", [b"", b"GET /health HTTP/1.1\r\nHost: "], ids=["silent", "slow"])
def test_a_crowd_on_the_http_port_does_not_fail_a_probe(plain, name, sent):
    url = plain.process(name)["http"]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        for count in range(1500):
            stack.enter_context(socket.create_connection(url.removeprefix("http://").split(":"))).sendall(sent)
            if count % 100 == 99:
                assert urllib.request.urlopen(url + "/health", timeout=30).status == 200


def test_an_old_transaction_is_aborted_and_frees_its_locks(admin):
    admin.db.locks.insert_one({"_id": 1})
    with admin.start_session() as session:
        session.start_transaction()
        admin.db.locks.update_one({"_id": 1}, {"$set": {"by": "slow"}}, session=session)
        admin.db.locks.update_one({"_id": 1}, {"$set": {"by": "next"}})
        eventually(lambda: admin.admin.command("serverStatus")["transactions"]["currentOpen"] == 0, "it is aborted")
        with fails(251, TRANSIENT, mentioning="open for more than 2s"):
            session.commit_transaction()
    assert admin.db.locks.find_one()["by"] == "next"


@pytest.mark.parametrize(("count", "size"), [(8, 8 << 20), (129, 255 << 10)])
def test_a_transaction_that_writes_too_much_is_refused_whole(plain, count, size):
    with plain.router(0) as client, client.start_session() as session:
        with fails(257, mentioning="32 MiB"), session.start_transaction():
            for _ in range(count):
                client.db.large.insert_one({"a": bytes(size)}, session=session)
        assert client.db.large.count_documents({}) == 0


def test_an_aborted_transaction_keeps_little_of_its_error(plain):
    with plain.router(0) as client, client.start_session() as session:
        session.start_transaction()
        with fails(168, mentioning="x" * 10_000):
            client.db.aggregate([{"$documents": [{}]}, {"$set": {"a": {"$" + "x" * 100_000: 1}}}], session=session)
        with pytest.raises(OperationFailure, match="has been aborted.*xxx") as later:
            session.commit_transaction()
        assert len(later.value.details["errmsg"]) < 1000


def test_a_batchs_errors_are_bounded_though_each_statement_goes_alone(plain):
    with plain.router(0) as client:
        client.db.taken.insert_many([{"_id": 1, "a": "x" * 500_000}, {"_id": 2}])
        client.db.taken.create_index("a", unique=True)
        copy = {"filter": {"_id": 2}, "updateMods": [{"$set": {"a": "$$long"}}], "multi": True}
        # Every other write is to another collection, so each is a run of its own.
        writes = {"ops": [{"update": place % 2, **copy} for place in range(120)], "nsInfo": [{"ns": "db.taken"}, {"ns": "db.none"}]}
        results = client.admin.cursor_command("bulkWrite", 1, **writes, let={"long": "x" * 500_000}, ordered=False, errorsOnly=True)
        errors = list(results)
    assert [error["code"] for error in errors] == [11000] * 60
    assert "keyValue" in errors[0] and sum("keyValue" in error for error in errors) < 40


def test_a_batch_stops_before_its_upserted_ids_fill_a_router(plain):
    long = {"$reduce": {"input": {"$range": [0, 12]}, "initialValue": "x" * 15, "in": {"$concat": ["$$value", "$$value"]}}}
    upsert = {"filter": {"_id": {"$lt": 0}}, "upsert": True}
    # Each hundred is a request of its own, and well within what a group allows.
    ops = [{"update": n // 100 % 2, **upsert, "updateMods": [{"$set": {"_id": {"$concat": [str(n), long]}}}]} for n in range(1200)]
    with plain.router(0) as client:
        with fails(10334, mentioning="64 MiB"):
            client.admin.command("bulkWrite", 1, ops=ops, nsInfo=[{"ns": "computed.even"}, {"ns": "computed.odd"}])
        client.drop_database("computed")


def test_unfinished_messages_and_unread_replies_cannot_fill_a_router(plain):
    router = plain.process("router-1")
    with plain.router(0) as client:
        client.db.blobs.insert_one({"a": bytes(12 << 20)})
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(raw.Connection(router["port"])) for _ in range(60)]
        for hog in crowd[:50]:
            with contextlib.suppress(OSError):
                hog.send(struct.pack("<i", 47_000_000) + bytes(20 << 20))
        assert crowd[0].receive() is None
        for deaf in crowd[50:]:
            deaf.send(raw.message({"find": "blobs", "$db": "db"}))
            deaf.socket.recv(1)
        logs(plain, "router-1", "client_buffers_mib")
        with plain.router(1) as client:
            assert len(client.db.blobs.find_one()["a"]) == 12 << 20
    assert peak_mib(router) < 600, "they sent 1,000 MiB"


@pytest.mark.alone
def test_ten_thousand_clients_are_served_at_once_in_little_memory(plain):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most < 10_500:
        pytest.skip("this machine allows too few file descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with plain.killed("router-1"), plain.router(0) as client:
        client.db.small.insert_one({"_id": 1})
    router = plain.process("router-1")
    before = peak_mib(router)
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(raw.Connection(router["port"])) for _ in range(10_000)]
        for one in crowd:
            one.send(raw.message({"find": "small", "filter": {"_id": 1}, "$db": "db"}))
        assert all(one.receive()["cursor"]["firstBatch"] == [{"_id": 1}] for one in crowd)
    assert peak_mib(router) - before < 200


def test_a_router_short_of_descriptors_says_so_and_keeps_some_for_itself(plain):
    router, primary = plain.process("router-0"), plain.primary("g0")
    limits = resource.prlimit(router["pid"], resource.RLIMIT_NOFILE)
    resource.prlimit(router["pid"], resource.RLIMIT_NOFILE, (256, limits[1]))
    with contextlib.ExitStack() as stack:
        stack.callback(resource.prlimit, router["pid"], resource.RLIMIT_NOFILE, limits)
        crowd, reply = [], {"ok": 1}
        while reply["ok"]:
            crowd.append(stack.enter_context(raw.Connection(router["port"])))
            reply = crowd[-1].command("admin", {"hello": 1})
        assert "out of file descriptors" in reply["errmsg"]
        with plain.killed(primary):
            assert crowd[0].command("db", {"insert": "things", "documents": [{}]})["n"] == 1
        assert plain.process("router-0")["state"] == "up"


def test_strangers_cannot_take_the_descriptors_that_a_node_needs(plain):
    node = plain.process(plain.primary("g0"))
    resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (128, 128))
    with contextlib.ExitStack() as stack, plain.router(0) as client:
        for port in [7400] * 300 + [7401] * 100:
            stack.enter_context(socket.create_connection((node["ip"], port)))
        logs(plain, node["name"], "out of file descriptors")
        # Enough for new log files, and for the store to flush.
        for _ in range(20):
            client.db.filler.insert_one({"a": os.urandom(8 << 20)})
    assert plain.process(node["name"])["pid"] == node["pid"]


def test_a_node_refuses_more_routers_than_it_has_descriptors_for(plain):
    node = plain.process("catalog-a")
    resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (64, 64))
    catalog = ",".join(f"{one['ip']}:7400" for one in plain.processes() if one.get("group") == "catalog")
    with free_ports() as port:
        command = [WAYBILL, "router", "--cluster", plain.name, "--catalog", catalog, "--set=router_threads=256"]
        command += ["--listen", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + 1}"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as greedy:
            try:
                logs(plain, "catalog-a", "the node is out of file descriptors")
                assert len(os.listdir(f"/proc/{node['pid']}/fd")) < 64
            finally:
                greedy.kill()
