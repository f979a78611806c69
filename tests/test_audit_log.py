"""The audit log, as docs/operate/security.md describes it."""

import base64
import contextlib
import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import bson
import pytest
import raw
from bson.raw_bson import RawBSONDocument
from harness import WAYBILL, Cluster, eventually, fails, free_ports
from pymongo import MongoClient
from pymongo.errors import PyMongoError
from test_watching import get, value

pytestmark = pytest.mark.waybill_only

PASSWORD = "hush-admin"


@pytest.fixture(scope="module")
def audited():
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
            running = stack.enter_context(Cluster.running(groups=2, settings={"auth": "true"}))
        yield running


@pytest.fixture
def admin(audited):
    with audited.router(0, username="admin", password=PASSWORD, appname="setup") as client:
        yield client
    assert not any("hush" in log.read_text() for log in audited.directory.glob("audit/*/*.log"))


def records(cluster, category, **wanted):
    lines = (cluster.directory / f"audit/router-0/{category}.log").read_text().splitlines()
    return [record for record in map(json.loads, lines) if wanted.items() <= record.items()]


def test_changes_are_recorded_with_their_author_and_no_secret(audited, admin):
    admin.admin.command("createUser", "ada", pwd="hush", roles=["root"], customData={"hush": "hush"})
    admin.admin.command("updateUser", "ada", pwd="hush again")
    admin.admin.command("dropUser", "ada")
    privileges = [{"resource": {"db": "shop", "collection": "orders"}, "actions": ["find"]}]
    admin.shop.command("createRole", "viewer", privileges=privileges, roles=[])
    admin.shop.create_collection("orders", validator={"code": {"$ne": "hush"}})
    admin.shop.orders.create_index("day", partialFilterExpression={"code": "hush"}, comment="hush")
    admin.admin.command("shardCollection", "shop.orders", key={"_id": 1})
    admin.admin.command("split", "shop.orders", middle={"_id": "hush"})
    admin.shop.orders.insert_many([{"tag": "hush"}, {"tag": "hush"}])
    admin.shop.orders.aggregate([{"$match": {"tag": "hush"}}, {"$out": "copy"}])
    with fails(11000):
        admin.shop.copy.create_index("tag", unique=True)
    admin.shop.copy.rename("kept")
    admin.shop.list_collection_names()
    admin.admin.command("balancerStop")
    admin.drop_database("shop")

    def done(category):
        return [record["event"] for record in records(audited, category, outcome="ok", application="setup")]

    assert done("users") == ["createUser", "updateUser", "dropUser", "createRole"]
    assert records(audited, "users", target="viewer", arguments={"privileges": privileges, "roles": []})
    assert done("collections") == ["create", "createIndexes", "shardCollection", "aggregate", "renameCollection", "dropDatabase"]
    assert done("cluster") == ["split", "balancerStop"]
    began, ended = records(audited, "users", event="createUser", target="ada", user="admin@admin", client="127.0.0.1")
    assert (began["outcome"], ended["arguments"]) == ("began", {"pwd": "?", "roles": ["root"], "customData": "?"})
    [failed] = records(audited, "collections", outcome="failed", code=11000, namespace="shop.copy")
    assert failed["arguments"]["indexes"] == [{"key": {"tag": 1}, "name": "tag_1", "unique": True}]
    assert records(audited, "logins", user="admin@admin", connection=ended["connection"])


def test_logins_and_refusals_are_recorded(audited, admin):
    admin.shop.command("createUser", "clerk", pwd="hush", roles=["read"])
    for name in ("clerk", "hush, typed in the wrong box"):
        with audited.router(0, username=name, password="hush?", authSource="shop") as guesser, fails(18):
            guesser.shop.command("ping")
    with audited.router(0, username="clerk", password="hush", authSource="shop") as clerk, fails(13):
        clerk.shop.orders.delete_many({"code": "hush"})
    assert {record["user"] for record in records(audited, "refusals", event="login")} == {"clerk@shop", None}
    assert records(audited, "refusals", event="delete", user="clerk@shop", namespace="shop.orders")

    login = {"Authorization": "Basic " + base64.b64encode(f"admin:{PASSWORD}".encode()).decode()}
    router = audited.process("router-0")
    assert {get(router, "/", headers=login)[0] for _ in range(5)} == {200}
    assert len(records(audited, "logins", through="console")) == 1


def test_names_cannot_forge_a_line(audited, admin):
    name = 'x"}\n{"event":"forged"}\r\u2028\x85\x1b[2J'
    admin.shop.create_collection(name)
    assert len(records(audited, "collections", target=name)) == 2
    assert not records(audited, "collections", event="forged")
    assert (audited.directory / "audit/router-0/collections.log").read_text().replace("\n", "").isprintable()


def test_padding_hides_no_change(audited, admin):
    admin.admin.command("createUser", "mole", pwd="hush", roles=[{"role": "read", "db": "shop"}] * 900 + ["root"])
    assert records(audited, "users", target="mole")[0]["arguments"]["roles"][-1] == "root"
    privilege = {"resource": {"db": "shop", "collection": ""}, "actions": ["find"] * 2000 + ["remove"]}
    admin.shop.command("createRole", "padded", privileges=[privilege], roles=[])
    assert records(audited, "users", target="padded")[0]["arguments"]["privileges"] == [privilege]
    with fails(2, mentioning="may take"):
        admin.shop.command("grantPrivilegesToRole", "padded", privileges=[privilege] * 200)
    admin.shop.command("createIndexes", "padded", indexes=[{"key": {name: 1}, "name": name} for name in "a" * 70 + "b"])
    assert records(audited, "collections", target="padded")[0]["arguments"]["indexes"][-1]["name"] == "b"


def test_a_repeated_field_disguises_no_grant(admin):
    fields = bson.encode({"role": "root", "db": "admin"})[4:-1] + bson.encode({"role": "read"})[4:]
    with fails(2, mentioning="twice"):
        admin.admin.command("createUser", "janus", pwd="hush", roles=[RawBSONDocument((len(fields) + 4).to_bytes(4, "little") + fields)])


def test_a_reader_cannot_watch_others_or_steer_the_cluster(audited, admin):
    admin.admin.command("createUser", "nosy", pwd="hush", roles=["read"])
    stats = [{"$queryStats": {}}]
    with audited.router(0, username="nosy", password="hush") as nosy:
        for source, pipeline in [(1, stats), ("x", stats), (1, [{"$documents": [{}]}, {"$unionWith": {"coll": "x", "pipeline": stats}}])]:
            assert not nosy.admin.command("aggregate", source, pipeline=pipeline, cursor={}, check=False)["ok"]
        for command in [("getLog", "global"), ("changeSettings", {"history_s": 5}), ("stepDownPrimary", "g0"), ("rotateCertificates", 1)]:
            with fails(13):
                nosy.admin.command(*command)


def test_a_flood_is_counted_and_reaches_no_other_file(audited, admin):
    admin.shop.command("createUser", "reader", pwd="hush", roles=["read"])
    before = records(audited, "users")
    with audited.router(0) as stranger, audited.router(0, username="reader", password="hush", authSource="shop") as reader:
        for _ in range(500):
            assert stranger.shop.command("dropUser", "reader", check=False)["code"] == 13
        for command in ("createUser", "updateUser", "dropUser", "grantRolesToUser", "createRole", "updateRole", "dropRole"):
            for arguments in ({}, {"roles": ["read"]}):
                assert not reader.shop.command(command, "clerk", check=False, **arguments)["ok"]

    def counted():
        more = records(audited, "refusals", event="moreRefusals", of="dropUser", user=None)
        return len(records(audited, "refusals", event="dropUser", user=None)) + sum(record["count"] for record in more)

    audited.run("restart", "router-0", "--set=drain_s=0")
    assert counted() == 500 and len(records(audited, "refusals")) < 100
    assert records(audited, "users") == before


def test_a_change_is_on_record_although_its_router_dies_in_it(audited, admin):
    admin.doomed.things.insert_one({})
    nodes = [process["pid"] for process in audited.processes() if process.get("group") in ("g0", "g1")]
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as paused:
        for pid in nodes:
            os.kill(pid, signal.SIGSTOP)
            paused.callback(os.kill, pid, signal.SIGCONT)
        dropping = pool.submit(admin.drop_database, "doomed")
        eventually(lambda: records(audited, "collections", namespace="doomed"), "it has begun")
        with audited.killed("router-0"), pytest.raises(PyMongoError):
            dropping.result()
    assert [record["outcome"] for record in records(audited, "collections", namespace="doomed")] == ["began"]


def test_a_record_that_cannot_be_written_goes_to_the_routers_log(audited, admin):
    router, file = audited.process("router-0"), audited.directory / "audit/router-0/cluster.log"
    file.unlink()
    file.mkdir()

    def has_failed():
        admin.admin.command("balancerStart")
        return value(router, "waybill_audit_write_failures_total") > 0

    eventually(has_failed, "the failure is counted")
    assert '"event":"balancerStart"' in Path(router["log_file"]).read_text()
    file.rmdir()
    admin.admin.command("balancerStop")
    assert records(audited, "cluster", event="balancerStop", outcome="ok")


def test_a_router_without_a_directory_uses_standard_error(audited, tmp_path):
    catalog = ",".join(f"{process['ip']}:7400" for process in audited.processes() if process.get("group") == "catalog")
    with free_ports() as port, open(tmp_path / "log", "w") as log:
        command = [WAYBILL, "router", "--cluster", audited.name, "--catalog", catalog, "--set=auth=true", "--set=drain_s=0"]
        command += [f"--listen=127.0.0.1:{port}", f"--http=127.0.0.1:{port + 1}", f"--set=secrets_dir={audited.directory}/secrets/router-0"]
        refused = subprocess.run([*command, f"--set=audit_dir={tmp_path}/log/x"], capture_output=True, text=True, timeout=60, check=False)
        assert refused.returncode == 1 and "cannot write the audit log" in refused.stderr
        with subprocess.Popen(command, stderr=log, env={"WAYBILL_LOG": "error"}) as router:
            try:
                with MongoClient("127.0.0.1", port, username="admin", password=PASSWORD) as client:
                    client.drop_database("elsewhere")
            finally:
                router.terminate()
    events = [json.loads(line)["event"] for line in (tmp_path / "log").read_text().splitlines()]
    assert events == ["routerStarted", "login", "dropDatabase", "dropDatabase", "routerStopped"]


def test_a_stranger_is_refused_before_anything_is_counted(audited, admin):
    find = {"find": "orders", "filter": {"planted": 1}, "showRecordId": True, "apiVersion": "1", "apiStrict": True}
    with raw.Connection(audited.ports[0]) as stranger:
        assert [stranger.command("shop", find)["code"] for _ in range(3)] == [13] * 3
    assert "planted" not in str(admin.admin.aggregate([{"$queryStats": {}}]).to_list())


def with_repeats(*fields):
    encoded = b"".join(bson.encode(field)[4:-1] for field in fields) + b"\0"
    return RawBSONDocument((len(encoded) + 4).to_bytes(4, "little") + encoded)


def test_a_repeated_field_hides_no_change(audited, admin):
    out = [{"aggregate": "a", "explain": False, "pipeline": None, "cursor": {}}, {"pipeline": [{"$out": "b"}], "$db": "shop"}]
    with raw.Connection(audited.ports[0]) as connection:
        for fields in out, [{"drop": "ledger", "$db": "scratch"}, {"$db": "shop"}]:
            connection.send(raw.message(with_repeats(*fields).raw))
            assert connection.receive()["code"] == 40413
    with fails(2, mentioning="twice"):
        admin.shop.command("createIndexes", "ttl", indexes=[with_repeats({"key": {"at": 1}, "name": "at"}, {"key": {"other": 1}})])
    padded = {f"pad{number}": 1 for number in range(70)} | {"key": {"at": 1}, "name": "at", "expireAfterSeconds": 0}
    admin.shop.command("createIndexes", "ttl", indexes=[padded], ignoreUnknownIndexOptions=True)
    assert records(audited, "collections", target="ttl")[0]["arguments"]["indexes"][0]["expireAfterSeconds"] == 0
    admin.shop.ttl.aggregate([{"$out": {"db": "other", "coll": "ledger"}}])
    assert [record["outcome"] for record in records(audited, "collections", out="other.ledger")] == ["began", "ok"]


def test_only_the_kill_of_anothers_cursor_is_recorded(audited, admin):
    admin.shop.crates.insert_many([{} for _ in range(3)])
    admin.admin.command("createUser", "browser", pwd="hush", roles=["readAnyDatabase"])
    with audited.router(0, username="browser", password="hush") as browser:
        ids = [owner.shop.command("find", "crates", batchSize=1)["cursor"]["id"] for owner in (admin, browser)]
        for cursor in ids:
            assert admin.shop.command("killCursors", "crates", cursors=[cursor])["cursorsKilled"] == [cursor]
    assert [record["cursors"] for record in records(audited, "cluster", event="killCursors", outcome="ok")] == [ids[1:]]


def test_a_manager_steers_the_balancer_through_config_and_is_recorded(audited, admin):
    admin.admin.command("shardCollection", "shop.pallets", key={"_id": 1})
    admin.admin.command("createUser", "manager", pwd="hush", roles=["clusterManager"])
    with audited.router(0, username="manager", password="hush") as manager:
        manager.config.settings.update_one({"_id": "balancer"}, {"$set": {"stopped": True}}, upsert=True)
        manager.config.settings.update_one({"_id": "chunksize"}, {"$set": {"value": 7}}, upsert=True)
        manager.config.collections.update_one({"_id": "shop.pallets"}, {"$set": {"noBalance": True}})
    for effect in {"stopped": True}, {"chunkSize": 7}, {"collection": "shop.pallets", "noBalance": True}:
        assert [record["outcome"] for record in records(audited, "cluster", user="manager@admin", **effect)] == ["began", "ok"]


def test_refused_commands_push_no_record_out(audited, admin):
    log = audited.directory / "audit/router-0/collections.log"
    admin.admin.command("createUser", "vandal", pwd="hush", roles=["readWriteAnyDatabase"])
    with audited.router(0, username="vandal", password="hush") as vandal:
        vandal.shop.ledger.drop()
        for count in 300, 70, 70, 70:
            indexes = [{"key": {f"field{number}": 1}, "name": f"{number}" + "\x01" * 16_000} for number in range(count)]
            assert not vandal.shop.command("createIndexes", "scratch", indexes=indexes, check=False)["ok"]
            assert not vandal.shop.command("createIndexes", "scratch", indexes=indexes, maxTimeMS=1, check=False)["ok"]
        vandal.shop.crates.drop()
    assert log.stat().st_size < 2 << 20
    assert [record["target"] for record in records(audited, "collections", user="vandal@admin", outcome="ok")] == ["ledger", "crates"]
