"""`waybill import --drop` replaces only what its user meant, and only with something whole."""

import contextlib
import datetime
import gzip
import json
import os
import subprocess

import bson
import pytest
from commotion import state
from harness import WAYBILL, Cluster, ids, shard
from test_runbooks import losing, move
from test_tools_lose_nothing import client, own  # noqa: F401
from tools import exchange, relay, waybill

# ruff: noqa: F811
pytestmark = pytest.mark.waybill_only


@pytest.fixture
def monday(own, client, tmp_path):
    """A dump of `shop`, which has been written to since."""
    client.shop.invoices.insert_one({"_id": 1})
    waybill("export", "--uri", own.uri, "--out", tmp_path / "monday")
    client.shop.invoices.insert_one({"_id": 2})
    return tmp_path / "monday"


def test_the_database_of_the_uri_is_the_one_that_is_loaded(own, client, monday):
    for source in "shop", "shop/invoices.bson":
        waybill("import", "--uri", own.uri + "staging", "--from", monday / source, "--drop")
    assert "nothing to import" in waybill("import", "--uri", own.uri + "staging", "--from", monday, "--drop", succeeds=False)
    assert ids(client.shop.invoices.find()) == [1, 2] and ids(client.staging.invoices.find()) == [1]
    with_login = ["import", "--uri", own.uri.replace("//", "//ada@") + "users", "--from", monday / "shop", "--dry-run"]
    assert "give --db" in waybill(*with_login, succeeds=False)
    assert "for yard.invoices" in waybill(*with_login, "--db", "yard")


@pytest.mark.parametrize(
    ("inside", "source"), [("", "copy"), ("", "copy/invoices.bson"), ("", "."), ("copy", "."), ("copy", "invoices.bson")]
)
def test_a_link_goes_by_its_own_name(own, client, monday, inside, source):
    links = monday.parent / "links"
    links.mkdir()
    (links / "copy").symlink_to(monday / "shop")
    command = [os.path.abspath(WAYBILL), "import", "--uri", own.uri, "--from", source, "--drop"]
    subprocess.run(command, cwd=links / inside, env={**os.environ, "PWD": str(links / inside)}, check=True)
    assert ids(client.shop.invoices.find()) == [1, 2] and ids(client["copy"].invoices.find()) == [1]


@pytest.mark.parametrize("metadata", [{"indexes": [{"key": {"n": 1}, "name": "n", "unique": True}]}, {"shardKey": {"n": -1}}])
def test_nothing_is_replaced_without_its_unique_index_or_shard_key(own, client, monday, metadata):
    (monday / "shop/invoices.bson").unlink()
    (monday / "shop/invoices.json").write_text('{"n": 7} {"n": 7}')
    (monday / "shop/invoices.metadata.json").write_text(json.dumps(metadata))
    before = state(client)
    assert "no collection was replaced" in waybill("import", "--uri", own.uri, "--from", monday, "--drop", succeeds=False)
    assert state(client) == before


def test_nothing_is_replaced_if_a_new_view_is_refused(own, client, monday):
    view = {"options": {"viewOn": "invoices", "pipeline": [{"$noSuchStage": 1}]}, "type": "view"}
    (monday / "shop/unpaid.metadata.json").write_text(json.dumps(view))
    before = state(client)
    assert "no collection was replaced" in waybill("import", "--uri", own.uri, "--from", monday, "--drop", succeeds=False)
    assert state(client) == before


def test_a_view_and_its_collection_change_places_or_stay(own, client, tmp_path):
    shop = client.shop
    shop.invoices.insert_one({"_id": 1})
    shop.command("create", "bills", viewOn="invoices")
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    dumped = state(client)
    shop.bills.drop()
    shop.invoices.rename("bills")
    shop.command("create", "invoices", viewOn="bills")
    before, load = state(client), ["import", "--uri", own.uri, "--from", tmp_path, "--drop"]
    said = waybill(*load, "--collection", "bills", succeeds=False)
    assert state(client) == before and "no collection was replaced" in said
    waybill(*load)
    assert state(client) == dumped


def test_a_view_serves_until_it_is_redefined(own, client, tmp_path):
    shop, seen = client.shop, set()
    shop.invoices.insert_one({"_id": 1})
    for view in ("same", "changed"):
        shop.command("create", view, viewOn="invoices")
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    dumped = state(client)
    shop.command("collMod", "changed", viewOn="invoices", pipeline=[{"$limit": 5}])
    with relay(own, lambda *_: seen.update(shop[view].count_documents({}) for view in ("same", "changed"))) as uri:
        waybill("import", "--uri", uri, "--from", tmp_path, "--drop")
    assert (seen, state(client)) == ({1}, dumped)


@pytest.mark.parametrize("is_late", [False, True])
def test_zones_are_kept_by_a_user_who_may_not_see_them(own, client, monday, is_late):
    def add_zone():
        client.admin.command("addShardToZone", "g0", zone="eu")
        client.admin.command("updateZoneKeyRange", "shop.invoices", min={"_id": 0}, max={"_id": 9}, zone="eu")

    def interfere(name, command, _frame):
        if command.get("find") == "tags":
            router.admin.command("configureFailPoint", "failCommand", mode={"times": 1}, data={"failCommands": ["find"], "errorCode": 13})
        elif name == ("insert" if is_late else "getPermit"):
            add_zone()

    with own.router(0) as router, relay(own, interfere) as uri:
        assert "has zones" in waybill("import", "--uri", uri, "--from", monday, "--drop", succeeds=False)
    assert client.shop.list_collection_names() == ["invoices"] and client.config.tags.count_documents({}) == 1


@pytest.mark.parametrize("flags", [["--format", "bson"], ["--format", "json"], ["--format", "bson", "--gzip"]])
@pytest.mark.parametrize("is_killed", [False, True])
def test_an_export_that_stops_short_in_a_pipe_replaces_nothing(own, client, flags, is_killed):
    client.shop.invoices.insert_many({"_id": id, "scan": os.urandom(492)} for id in range(3000))
    flags = ["--db", "shop", "--collection", "invoices", *flags]
    with (
        relay(own, lambda name, *_: name == "getMore" and not is_killed) as uri,
        subprocess.Popen([WAYBILL, "export", "--uri", uri, "--out", "-", *flags], stdout=subprocess.PIPE) as export,
    ):
        stream = export.stdout.read(100_000)
        if is_killed:
            export.kill()
            export.wait()
        stream += export.stdout.read()
    if "--gzip" in flags and stream:
        pytest.raises(EOFError, gzip.decompress, stream)
    done = subprocess.run([WAYBILL, "import", "--uri", own.uri, "--from", "-", "--drop", *flags], input=stream, check=False)
    assert done.returncode == 1 and client.shop.invoices.count_documents({}) == 3000


def test_an_export_that_left_a_document_out_replaces_nothing(own, client, tmp_path):
    client.shop.invoices.insert_many([{"_id": 1}, {"_id": 2, "a": {"$numberInt": "7"}}])
    waybill("export", "--uri", own.uri, "--out", tmp_path, "--format", "json", succeeds=False)
    for database in "shop", "copy":
        waybill("import", "--uri", own.uri, "--from", tmp_path / "shop", "--db", database, "--drop", succeeds=False)
    assert ids(client.shop.invoices.find()) == [1, 2] and ids(client["copy"].invoices.find()) == [1]


def test_an_export_that_failed_in_an_old_directory_replaces_nothing(own, client, monday):
    client.shop.invoices.insert_many({} for _ in range(200))
    before, load = state(client), ["import", "--uri", own.uri, "--from", monday, "--drop"]
    with relay(own, lambda name, *_: name == "getMore") as uri:
        waybill("export", "--uri", uri, "--out", monday, succeeds=False)
    assert "did not finish" in waybill(*load, succeeds=False)
    waybill("export", "--uri", own.uri, "--out", monday)
    waybill(*load)
    assert state(client) == before


def fail_to_export(cluster, collection, directory):
    collection.insert_many({} for _ in range(200))
    with relay(cluster, lambda name, *_: name == "getMore") as uri:
        waybill("export", "--uri", uri, "--out", directory, "--jobs", 1, succeeds=False)


def test_an_export_that_failed_before_a_collections_first_file_replaces_nothing(own, client, monday):
    fail_to_export(own, client.shop.payments, monday)
    client.shop.invoices.insert_one({"_id": 3})
    for source in monday, monday / "shop":
        assert "did not finish" in waybill("import", "--uri", own.uri, "--from", source, "--drop", succeeds=False)
        assert ids(client.shop.invoices.find()) == [1, 2, 3]


@pytest.mark.parametrize("database", ["shop", "yard"])
def test_an_export_removes_the_mark_of_a_dropped_collection(own, client, monday, database):
    fail_to_export(own, client[database].scratch, monday)
    client[database].scratch.drop()
    waybill("export", "--uri", own.uri, "--out", monday)
    waybill("import", "--uri", own.uri, "--from", monday, "--drop")


def test_an_export_into_an_old_directory_brings_back_no_dropped_collection(own, client, monday):
    client.shop.invoices.rename("bills")
    waybill("export", "--uri", own.uri, "--out", monday)
    waybill("import", "--uri", own.uri, "--from", monday, "--drop")
    assert client.shop.list_collection_names() == ["bills"] and (monday / "shop/.invoices.bson.dropped").exists()


@pytest.mark.parametrize("was_series", [True, False])
def test_nor_the_buckets_of_a_former_time_series_or_files_with_long_names(own, client, tmp_path, was_series):
    db, name = client.shop, "readings" if was_series else "é" * 50
    db.create_collection(name, **{"timeseries": {"timeField": "at"}} if was_series else {}).insert_one({"at": datetime.datetime(2027, 1, 1)})
    waybill("export", "--uri", own.uri, "--out", tmp_path, "--db", "shop")
    db[name].drop()
    db.readings.insert_one({"_id": 1})
    waybill("export", "--uri", own.uri, "--out", tmp_path, "--db", "shop")
    waybill("import", "--uri", own.uri, "--from", tmp_path, "--drop")
    assert db.list_collection_names() == ["readings"] and ids(db.readings.find()) == [1]


def test_a_replacement_that_loses_documents_after_its_load_replaces_nothing(own, client, monday):
    client.shop.invoices.create_index("at")
    waybill("export", "--uri", own.uri, "--out", monday)
    with relay(own, lambda name, command, _: name == "createIndexes" and client.shop[command[name]].delete_one({}) and False) as uri:
        waybill("import", "--uri", uri, "--from", monday, "--drop", succeeds=False)
    assert ids(client.shop.invoices.find()) == [1, 2]


@pytest.mark.parametrize(("moment", "flags"), [("renameCollection", ["--drop"]), ("createIndexes", [])])
def test_an_import_across_a_loss_fails_and_replaces_nothing(tmp_path, moment, flags):
    with Cluster.running(groups=2) as cluster, cluster.router(0) as client, contextlib.ExitStack() as stack:
        invoices, left = shard(client.shop.invoices), []
        invoices.insert_many({"_id": id} for id in range(100))
        invoices.create_index("at")
        waybill("export", "--uri", cluster.uri, "--out", tmp_path)
        invoices.delete_many({})
        invoices.insert_many({"_id": id} for id in range(100, 200))

        def lose(name, *_):
            if name == moment and not left:
                stack.enter_context(losing(cluster, client, "g1"))
                left.extend(ids(invoices.find()))

        with relay(cluster, lose) as uri:
            assert "a group was lost" in waybill("import", "--uri", uri, "--from", tmp_path, *flags, succeeds=False)
        assert sorted(ids(invoices.find())) == sorted(left) and client.shop.list_collection_names() == ["invoices"]


@pytest.mark.parametrize("is_made_first", [False, True])
def test_a_shard_key_comes_back_on_its_own_index(own, client, tmp_path, is_made_first):
    for name in "orders", "quotes":
        client.shop[name].create_index(["customer", "placed"])
        shard(client.shop[name], {"customer": 1}).insert_one({"customer": 1})
    client.shop.orders.create_index("customer", unique=True, partialFilterExpression={"open": True})
    before = state(client)
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    client.drop_database("shop")
    if is_made_first:
        client.shop.create_collection("orders")
        client.shop.create_collection("quotes")
    waybill("import", "--uri", own.uri, "--from", tmp_path)
    assert state(client) == before


def test_indexes_come_back_as_they_were_and_show_mongodb_no_option_of_ours(own, client, tmp_path):
    pallets = shard(client.shop.pallets, {"plate": "hashed"})
    pallets.drop_index("plate_hashed")
    pallets.create_index([("plate", "hashed")], sparse=True)
    client.shop.command("createIndexes", "pallets", indexes=[{"key": {"seal": 1}, "name": "seal", "global": True}])
    before = pallets.index_information()
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    assert not any("global" in it for it in json.loads((tmp_path / "shop/pallets.metadata.json").read_text())["indexes"])
    waybill("import", "--uri", own.uri, "--from", tmp_path, "--drop")
    assert pallets.index_information() == before


def test_a_lost_reply_does_not_fail_a_time_series(own, client, tmp_path):
    client.shop.create_collection("readings", timeseries={"timeField": "at", "metaField": "truck"}).drop_indexes()
    before, lost = state(client), []
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    with relay(own, lambda name, _, frame: name == "dropIndexes" and not lost and not lost.append(exchange(own.ports[0], frame))) as uri:
        waybill("import", "--uri", uri, "--from", tmp_path, "--drop")
    assert lost and state(client) == before


def test_old_duplicates_of_a_shard_key_pass_its_prepare_unique(own, client, tmp_path):
    db = client.shop
    client.admin.command("shardCollection", db.invoices.full_name, key={"number": 1})
    db.invoices.insert_many({"_id": id, "number": 7} for id in (1, 2))
    db.command("collMod", "invoices", index={"name": "number_1", "prepareUnique": True})
    waybill("export", "--uri", own.uri, "--out", tmp_path, "--db", "shop")
    waybill("import", "--uri", own.uri, "--from", tmp_path, "--drop")
    assert sorted(ids(db.invoices.find())) == [1, 2] and db.invoices.index_information()["number_1"]["prepareUnique"]


@pytest.mark.parametrize("flags", [[], ["--stop-on-error"]])
def test_an_import_keeps_its_dumps_duplicates_but_doubles_no_key_of_an_application(own, client, tmp_path, flags):
    pallets, key = client.shop.pallets, [("warehouse", 1), ("bay", 1)]
    pallets.create_index(key)
    client.admin.command("shardCollection", pallets.full_name, key={"warehouse": 1})
    pallets.insert_many({"_id": id, "warehouse": 1, "bay": bay} for id, bay in enumerate([1, 1, 1, 2]))
    waybill("export", "--uri", own.uri, "--db", "shop", "--out", tmp_path / "unprepared")
    client.shop.command("collMod", "pallets", index={"keyPattern": dict(key), "prepareUnique": True})
    waybill("export", "--uri", own.uri, "--db", "shop", "--out", tmp_path / "prepared")

    def bays_after(dump, uri, succeeds):
        pallets.delete_many({})
        waybill("import", "--uri", uri, "--from", tmp_path / dump, *flags, succeeds=succeeds)
        return [pallet["bay"] for pallet in pallets.find()]

    def take_key(name, _command, _frame):
        if name == "insert":
            pallets.replace_one({"_id": "live", "warehouse": 1}, {"warehouse": 1, "bay": 2}, upsert=True)

    assert sorted(bays_after("prepared", own.uri, True)) == [1, 1, 1, 2]
    assert bays_after("unprepared", own.uri, False).count(1) == 1
    with relay(own, take_key) as uri:
        assert bays_after("prepared", uri, False).count(2) == 1

    def take_key_at_the_first_duplicate(name, command, frame):
        if command.get("allowTwins"):
            take_key(name, command, frame)

    # Without the flag, the dump's own document has taken that key by then.
    if flags:
        with relay(own, take_key_at_the_first_duplicate) as uri:
            assert sorted(bays_after("prepared", uri, False)) == [1, 1, 1, 2]


@pytest.mark.parametrize("flags", [[], ["--stop-on-error"]])
@pytest.mark.parametrize("taking", ["update", "swap", "late"])
def test_an_import_doubles_no_key_that_is_taken_without_a_new_document(own, client, tmp_path, flags, taking):
    pallets, key = client.shop.pallets, [("warehouse", 1), ("bay", 1)]
    pallets.create_index(key)
    client.admin.command("shardCollection", pallets.full_name, key={"warehouse": 1})
    # The padding puts the two documents of bay 1 in a second batch.
    bays = [0, 1, 1]
    pallets.insert_many({"_id": id, "warehouse": 1, "bay": bay, "pad": "x" * (9 << 20) * (id < 2)} for id, bay in enumerate(bays))
    client.shop.command("collMod", "pallets", index={"keyPattern": dict(key), "prepareUnique": True})
    waybill("export", "--uri", own.uri, "--db", "shop", "--out", tmp_path / "dump")
    pallets.delete_many({})
    live = {"_id": "live", "warehouse": 1, "bay": 1}

    def take_key(name, command, _frame):
        if name != "insert" or not pallets.find_one({"_id": 0}) or pallets.find_one({"_id": "live"}):
            return
        if taking == "update":
            pallets.update_one({"_id": 0}, {"$set": {"bay": 1}})
        elif taking == "swap":
            pallets.delete_one({"_id": 0})
            pallets.insert_one(live)
        elif command.get("allowTwins"):
            pallets.delete_one({"_id": 1})
            pallets.insert_one(live)

    with relay(own, take_key) as uri:
        waybill("import", "--uri", uri, "--from", tmp_path / "dump", *flags, succeeds=False)
    assert ids(pallets.find({"bay": 1}, {"_id": 1})) == [0 if taking == "update" else "live"]


@pytest.mark.parametrize("flags", [[], ["--stop-on-error"]])
def test_an_import_keeps_a_duplicate_whose_holder_is_a_twin_in_its_group(own, client, tmp_path, flags):
    pallets, key = client.shop.pallets, [("warehouse", 1), ("bay", 1)]
    pallets.create_index(key)
    client.admin.command("shardCollection", pallets.full_name, key={"warehouse": 1})
    for warehouse in range(2):
        move(client, pallets, warehouse, warehouse + 1, f"g{warehouse}")
    # Both holders of the key have twins, which are loaded first.
    pallets.insert_many({"_id": id, "warehouse": warehouse, "bay": 0 if warehouse else id} for warehouse in range(2) for id in range(2))
    client.shop.command("collMod", "pallets", index={"keyPattern": dict(key), "prepareUnique": True})
    dumped = pallets.find().sort([("warehouse", 1), ("_id", 1)]).to_list()
    waybill("export", "--uri", own.uri, "--db", "shop", "--out", tmp_path / "dump")
    pallets.delete_many({})
    move(client, pallets, 1, 2, "g0")
    (tmp_path / "dump/shop/pallets.bson").write_bytes(b"".join(map(bson.encode, dumped)))
    waybill("import", "--uri", own.uri, "--from", tmp_path / "dump", *flags)
    assert pallets.find().sort([("warehouse", 1), ("_id", 1)]).to_list() == dumped
