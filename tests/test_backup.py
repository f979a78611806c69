"""`waybill backup` takes one time across all groups whatever fails, and `waybill restore` gives all of it or none."""

import collections
import contextlib
import datetime
import json
import os
import shutil
import signal
import subprocess
import time
from unittest import mock

import pytest
from bson import MinKey, Timestamp
from harness import Cluster, eventually, fails, locate, shard
from pymongo import MongoClient
from tools import awkward_documents, contents, definition, finish, started, wait_for, waybill

from drills import launcher

STAGING = "waybill_unfinished_restore"
ADMIN_PASSWORD, PASSWORD = "admin-s3cret", "user-s3cret"
HISTORY_S = 6


@pytest.fixture(scope="module")
def source():
    with Cluster.running(groups=3, settings={"history_s": HISTORY_S}) as running:
        yield running


@pytest.fixture(scope="module")
def target():
    with Cluster.running(groups=2) as running:
        yield running


def emptied(cluster):
    with MongoClient(cluster.uri) as client:
        yield client
        for name in set(client.list_database_names()) - {"config"}:
            client.drop_database(name)


@pytest.fixture
def old(source):
    yield from emptied(source)


@pytest.fixture
def new(target):
    yield from emptied(target)


def fill(collection, count=4000):
    collection.insert_many({"_id": number, "site": number % 100, "text": f"{number:500}"} for number in range(count))


def books(db):
    """What no move changes, provided that all of it is seen: the stock that is on no pallet, and invoices' opening totals."""
    loose, moves, opening = collections.Counter(), collections.Counter(), {}
    for stock in db.stock.find():
        loose[stock["item"], stock["warehouse"]] += stock["units"]
    for invoice in db.invoices.find({}, {"contents": 0}):
        opening[invoice["_id"]] = invoice["totalCents"] - sum(line["feeCents"] for line in invoice["moves"])
        moves.update(line["pallet"] for line in invoice["moves"])
    for pallet in db.pallets.find():
        loose[pallet["item"], pallet["warehouse"]] -= pallet["units"]
        assert moves[pallet["_id"]] == pallet["revision"], f"the invoices do not show each move of {pallet}"
    return loose, opening, moves.total()


def test_a_backup_of_the_main_job_outlives_kills_and_restores_in_balance(source, target, old, new, tmp_path):
    job = ["--database", "larkspur", "--docs", 3000, "--rate", 400, "--seconds", 1000, "--keep", "--json"]
    with started("bench", "--uri", source.uri, *job) as bench:
        wait_for(bench, "move p99")
        acknowledged = books_at_least(old.larkspur)
        # At this pace it lasts for several times the history that groups keep unasked.
        with started("backup", "--uri", source.uri, "--out", tmp_path / "backup", "--mib-per-s", 0.5) as backup:
            wait_for(backup, "Backing up")
            with source.killed(source.primary("g1")):
                wait_for(backup, "Backing up")
            move_a_range(old, "larkspur.invoices", {"customer": 1})
            move_a_range(old, "larkspur.pallets", {"_id": 1})
            for _ in range(HISTORY_S + 2):
                wait_for(backup, "Backing up")
            with source.killed("router-0"), source.killed("router-1"):
                assert backup.poll() is None, "the backup ended before the last fault"
                # Long enough for the groups to move their horizons, with no router to ask them not to.
                time.sleep(2)
            assert "Starting again" not in finish(backup)
        bench.send_signal(signal.SIGINT)
        assert json.loads(bench.communicate(timeout=300)[0])["wrong_answers"] == 0

    assert "Restored" in waybill("restore", "--uri", target.uri, "--from", tmp_path / "backup")
    (loose, opening, moves), (loose_now, opening_now, moves_now) = books(new.larkspur), books(old.larkspur)
    assert loose == loose_now
    assert opening.items() <= opening_now.items() and len(opening) >= 1050
    assert 0 < acknowledged <= moves < moves_now
    for name in old.larkspur.list_collection_names():
        assert definition(new.larkspur[name]) == definition(old.larkspur[name])
    assert set(locate(new.larkspur.pallets, ({"_id": key} for key in range(50)))) == {"g0", "g1"}


def books_at_least(db):
    return sum(pallet["revision"] for pallet in db.pallets.find({"revision": {"$gt": 0}}))


def move_a_range(client, namespace, key):
    database, name = namespace.split(".")
    [owner] = locate(client[database][name], [key])
    client.admin.command("moveChunk", namespace, find=key, to="g0" if owner != "g0" else "g2")


def test_every_byte_key_index_and_option_comes_back(source, target, old, new, tmp_path):
    db = old.shop
    db.odd.insert_many([*awkward_documents(), {"_id": "large", "text": "x" * ((16 << 20) - 100)}])
    db.create_collection("empty")
    db.ranged.create_index([("site", 1), ("_id", 1)], unique=True, name="own name")
    shard(db.ranged, {"site": 1, "_id": 1})
    for site in (25, 50, 75):
        old.admin.command("split", "shop.ranged", middle={"site": site, "_id": MinKey()})
    fill(db.ranged)
    db.ranged.create_index("text", partialFilterExpression={"site": {"$gt": 98}}, hidden=True)
    db.checked.insert_one({"_id": "stored before the rule"})
    db.command("collMod", "checked", validator={"weight": {"$gt": 0}})
    db.checked.create_index("at", expireAfterSeconds=3600)
    old.reports.sales.insert_many({"_id": key} for key in range(3))
    old.reports.create_collection("first", viewOn="sales", pipeline=[{"$match": {"_id": 0}}])

    waybill("backup", "--uri", source.uri, "--out", tmp_path / "backup")
    subprocess.run(["sha256sum", "--check", "--quiet", "SHA256SUMS"], cwd=tmp_path / "backup", check=True)
    assert "overwrites nothing" in waybill("backup", "--uri", source.uri, "--out", tmp_path / "backup", succeeds=False)
    waybill("restore", "--uri", target.uri, "--from", tmp_path / "backup")

    assert set(new.list_database_names()) - {"config"} == {"shop", "reports"}
    assert list(new.reports.first.find()) == [{"_id": 0}] and new.reports.first.options() == old.reports.first.options()
    assert sorted(new.shop.list_collection_names()) == sorted(db.list_collection_names())
    for name in db.list_collection_names():
        assert (contents(new.shop[name]), definition(new.shop[name])) == (contents(db[name]), definition(db[name]))
    assert locate(new.shop.ranged, [{"site": 0, "_id": 0}, {"site": 99, "_id": 0}]) == ["g0", "g1"]
    with fails(121):
        new.shop.checked.insert_one({})


def flip(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def test_a_damaged_or_partial_backup_is_refused_before_anything_changes(source, target, old, new, tmp_path):
    fill(shard(old.shop.things), 300)
    new.shop.things.insert_one({"_id": "precious"})
    whole = tmp_path / "whole"
    waybill("backup", "--uri", source.uri, "--out", whole)
    assert "whole" in waybill("restore", "--check", "--from", whole)
    harms = [
        flip,
        os.remove,
        lambda path: os.truncate(path, path.stat().st_size - 1),
        lambda path: os.truncate(path, 0),
        lambda path: path.write_bytes(path.read_bytes() + b"\0"),
    ]
    for name in [path.relative_to(whole) for path in whole.rglob("*") if path.is_file()]:
        for harm in harms:
            copy = shutil.copytree(whole, tmp_path / "copy")
            harm(copy / name)
            said = waybill("restore", "--uri", target.uri, "--from", copy, "--drop", succeeds=False)
            assert "nothing was changed" in said
            shutil.rmtree(copy)
    assert "--drop" in waybill("restore", "--uri", target.uri, "--from", whole, succeeds=False)
    assert list(new.shop.things.find()) == [{"_id": "precious"}] and STAGING not in new.list_database_names()


def test_an_interrupted_backup_is_no_backup(source, old, tmp_path):
    fill(old.shop.things)
    with started("backup", "--uri", source.uri, "--out", tmp_path, "--mib-per-s", 0.01) as backup:
        wait_for(backup, "Backing up")
    assert "incomplete" in waybill("restore", "--check", "--from", tmp_path, succeeds=False)


def test_a_backup_that_starts_while_its_router_is_down_waits_for_it(source, old, tmp_path):
    old.shop.things.insert_one({})
    router = next(process for process in source.processes() if process["kind"] == "router")
    with contextlib.ExitStack() as stack:
        with source.killed(router["name"]):
            backup = stack.enter_context(started("backup", "--uri", f"mongodb://127.0.0.1:{router['port']}/", "--out", tmp_path))
            wait_for(backup, "cannot reach a server")
        finish(backup)
    waybill("restore", "--check", "--from", tmp_path)


def test_so_does_a_restore(source, target, old, new, tmp_path):
    old.shop.things.insert_one({"_id": 1})
    waybill("backup", "--uri", source.uri, "--out", tmp_path)
    router = next(process for process in target.processes() if process["kind"] == "router")
    with contextlib.ExitStack() as stack:
        with target.killed(router["name"]):
            restore = stack.enter_context(started("restore", "--uri", f"mongodb://127.0.0.1:{router['port']}/", "--from", tmp_path))
            wait_for(restore, "Trying for")
        finish(restore)
    with MongoClient(target.uri) as client:
        assert list(client.shop.things.find()) == [{"_id": 1}]


def test_an_interrupted_restore_shows_nothing_and_expires_nothing(source, target, old, new, tmp_path):
    fill(shard(old.shop.things), 8000)
    old.shop.due.create_index("at", expireAfterSeconds=2)
    old.shop.due.insert_one({"at": datetime.datetime.now(datetime.timezone.utc)})
    waybill("backup", "--uri", source.uri, "--out", tmp_path)
    new.shop.things.insert_one({"_id": "precious"})
    restore = ["restore", "--uri", target.uri, "--from", tmp_path, "--drop"]

    with started(*restore, "--mib-per-s", 0.01) as first:
        wait_for(first, "Restoring")
        # A collection of the target's own shows when a pass of expiry has been made.
        new.other.due.create_index("at", expireAfterSeconds=0)
        new.other.due.insert_one({"at": old.admin.command("hello")["localTime"] + datetime.timedelta(seconds=2)})
        eventually(lambda: new.other.due.count_documents({}) == 0, "expiry has run")
    staged = new[STAGING]
    assert sum(staged[name].count_documents({"at": {"$exists": True}}) for name in staged.list_collection_names()) == 1
    assert new.shop.list_collection_names() == ["things"] and list(new.shop.things.find()) == [{"_id": "precious"}]
    assert "unfinished restore" in waybill("backup", "--uri", target.uri, "--out", tmp_path / "no", succeeds=False)

    with started(*restore, "--mib-per-s", 1, "--jobs", 1) as second:
        wait_for(second, "Restoring")
        with target.killed(target.primary("g0")), target.killed("router-0"):
            finish(second)
    assert contents(new.shop.things) == contents(old.shop.things) and STAGING not in new.list_database_names()
    eventually(lambda: new.shop.due.count_documents({}) == 0, "the restored index expires its document")


def test_a_restore_that_stopped_while_publishing_is_carried_on(source, target, old, new, tmp_path):
    for name in "ab":
        fill(old.shop[name], 10)
    waybill("backup", "--uri", source.uri, "--out", tmp_path)
    restore = ["restore", "--uri", target.uri, "--from", tmp_path]
    fault = {"failCommands": ["renameCollection"], "errorCode": 8}
    with target.router(0) as router:
        router.admin.command("configureFailPoint", "failCommand", mode={"skip": 2}, data=fault)
        try:
            assert "UNFINISHED" in waybill(*restore[:2], f"mongodb://127.0.0.1:{target.ports[0]}", *restore[3:], succeeds=False)
        finally:
            router.admin.command("configureFailPoint", "failCommand", mode="off")
    assert contents(new.shop.a) == contents(old.shop.a) and STAGING in new.list_database_names()
    with fails(117):
        new.shop.b.find_one()
    waybill(*restore)
    assert contents(new.shop.b) == contents(old.shop.b) and STAGING not in new.list_database_names()


def test_a_hold_picks_a_time_after_every_acknowledged_write(source, old):
    things = shard(old.shop.things)
    with source.router(0) as writer, source.router(1) as reader:
        for number in range(20):
            writer.shop.things.insert_one({"_id": number})
            held = reader.admin.command("holdSnapshot")["atClusterTime"]
            found = reader.shop.command("find", things.name, readConcern={"level": "snapshot", "atClusterTime": held})
            assert len(found["cursor"]["firstBatch"]) == number + 1 and isinstance(held, Timestamp)


def test_the_roles_suffice_behind_locked_doors_and_users_come_back(tmp_path):
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=ADMIN_PASSWORD):
            cluster = stack.enter_context(Cluster.running(groups=2, settings={"auth": "true", "tls": "true"}))
        cluster.uri = json.loads(cluster.run("status", "--json"))["uri"]
        admin = stack.enter_context(MongoClient(cluster.uri, username="admin", password=ADMIN_PASSWORD))
        for role in ("backup", "restore"):
            admin.admin.command("createUser", role, pwd=PASSWORD, roles=[role])
        admin.shop.command("createUser", "clerk", pwd=PASSWORD, roles=["readWrite"], customData={"desk": 7})
        fill(shard(admin.shop.things), 100)
        admin.shop.things.create_index("at", expireAfterSeconds=60)

        def run_as(user, verb, *arguments, **options):
            uri = cluster.uri.replace("//", f"//{user}@", 1) + f"&authSource={'shop' if user == 'clerk' else 'admin'}"
            return waybill(verb, "--uri", uri, *arguments, password=PASSWORD, **options)

        assert "not authorized" in run_as("clerk", "backup", "--out", tmp_path / "no", succeeds=False)
        run_as("backup", "backup", "--out", tmp_path / "backup")
        assert PASSWORD not in (tmp_path / "backup/manifest.json").read_text()
        assert (tmp_path / "backup/manifest.json").stat().st_mode & 0o077 == 0
        assert "clusterMonitor" in run_as("clerk", "export", "--db", "shop", "--out", tmp_path / "keyless", succeeds=False)
        admin.shop.things.aggregate([{"$out": "unsharded"}])
        run_as("clerk", "export", "--db", "shop", "--collection", "unsharded", "--out", tmp_path / "dump")
        run_as("clerk", "import", "--from", tmp_path / "dump/shop/unsharded.bson", "--collection", "copy")
        assert contents(admin.shop.copy) == contents(admin.shop.things)

        admin.shop.command("dropUser", "clerk")
        admin.drop_database("shop")
        admin.admin.command("updateUser", "backup", roles=[])
        assert "not authorized" in run_as("backup", "restore", "--from", tmp_path / "backup", succeeds=False)
        run_as("restore", "restore", "--from", tmp_path / "backup")
        assert admin.admin.command("usersInfo", "backup")["users"][0]["roles"] == []
        clerk = stack.enter_context(MongoClient(cluster.uri, username="clerk", password=PASSWORD, authSource="shop"))
        assert clerk.shop.things.count_documents({}) == 100
        assert admin.shop.command("usersInfo", "clerk")["users"][0]["customData"] == {"desk": 7}
        run_as("restore", "restore", "--from", tmp_path / "backup", "--drop", "--replace-users")
        assert admin.admin.command("usersInfo", "backup")["users"][0]["roles"] == [{"role": "backup", "db": "admin"}]


def test_a_backup_outlives_a_drained_group_a_paused_router_and_the_catalogs_primary(target, new, tmp_path):
    with Cluster.running(groups=3, settings={"history_s": HISTORY_S}) as cluster, cluster.router(1) as client:
        things = shard(client.shop.things)
        fill(things, 12_000)
        before = contents(things)
        with started("backup", "--uri", cluster.uri, "--out", tmp_path, "--mib-per-s", 0.3, "--jobs", 1) as backup:
            wait_for(backup, "Backing up")
            things.delete_many({"site": {"$lt": 10}})
            eventually(lambda: client.admin.command("removeShard", "g2") and owns_nothing(client, "g2"), "g2 is drained")
            assert backup.poll() is None, "the backup ended before the group was drained"
            paused = cluster.process("router-0")["pid"]
            with launcher.paused([paused]):
                with cluster.killed(cluster.primary("catalog")):
                    assert "Starting again" not in finish(backup)
    waybill("restore", "--uri", target.uri, "--from", tmp_path)
    assert contents(new.shop.things) == before


def owns_nothing(client, group):
    return client.config.chunks.find_one({"shard": group}) is None
