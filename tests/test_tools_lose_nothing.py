"""`waybill backup`, `restore`, `import` and `export` exit 0 only if nothing was lost, and nothing that they sent acts later."""

import contextlib
import datetime
import hashlib
import json
import re
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import bson
import pytest
from backports import zstd
from bson.raw_bson import RawBSONDocument
from commotion import state
from harness import WAYBILL, Cluster, as_a_tool, eventually, fails
from pymongo import MongoClient
from pymongo.errors import OperationFailure
from tools import contents, exchange, relay, started, waybill

STAGING = "waybill_unfinished_restore"
CHANGES = {"create", "drop", "dropDatabase", "createIndexes", "dropIndexes", "collMod", "shardCollection"}
CHANGES |= {"renameCollection", "insert", "createUser", "updateUser"}


@pytest.fixture(scope="module")
def own():
    with Cluster.running(groups=2) as running:
        yield running


@pytest.fixture
def client(own):
    with MongoClient(own.uri) as connected:
        yield connected
        empty(connected)


def empty(client):
    for name in set(client.list_database_names()) - {"config"}:
        client.drop_database(name)
    for user in client.admin.command("usersInfo", {"forAllDBs": True}, showCustomData=False)["users"]:
        client[user["db"]].command("dropUser", user["user"])


class FirstCopies:
    """Withholds the first copy of each of these commands, to be sent late."""

    def __init__(self, names):
        self.names, self.frames = names, {}

    def __call__(self, name, command, frame):
        meaning = repr({key: value for key, value in command.items() if key not in ("permit", "$clusterTime")})
        return name in self.names and self.frames.setdefault(meaning, frame) is frame

    def arrive(self, cluster):
        assert self.frames
        for frame in list(self.frames.values()):
            exchange(cluster.ports[0], frame)


def invoices_and_a_view(client):
    client.admin.command("shardCollection", "shop.invoices", key={"number": 1}, unique=True)
    client.shop.invoices.insert_many({"number": number} for number in range(10))
    client.shop.create_collection("few", viewOn="invoices", pipeline=[{"$limit": 2}])


def test_late_copies_of_an_imports_commands_do_nothing(own, client, tmp_path):
    invoices_and_a_view(client)
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    before, late = state(client), FirstCopies(CHANGES)
    with relay(own, late) as uri:
        waybill("import", "--uri", uri, "--from", tmp_path, "--drop")
    late.arrive(own)
    assert state(client) == before
    empty(client)
    late.arrive(own)
    assert client.list_database_names() in ([], ["config"])


def test_a_killed_imports_late_insert_adds_nothing_to_the_next_import(own, client, tmp_path):
    (tmp_path / "notes.jsonl").write_text('{"text": "once"}')
    load, late = ["import", "--from", tmp_path / "notes.jsonl", "--db", "shop", "--drop"], []
    with relay(own, lambda name, _, frame: name == "insert" and not late.append(frame)) as uri, started(*load, "--uri", uri):
        eventually(lambda: late, "the import sends its documents")
    waybill(*load, "--uri", own.uri)
    for frame in late:
        exchange(own.ports[0], frame)
    assert client.shop.notes.count_documents({}) == 1


def test_late_copies_of_a_restores_commands_do_nothing(own, client, tmp_path):
    invoices_and_a_view(client)
    client.shop.invoices.create_index("at", expireAfterSeconds=60)
    client.shop.command("createUser", "ada", pwd="secret", roles=["read"])
    waybill("backup", "--uri", own.uri, "--out", tmp_path / "first")
    late = FirstCopies(CHANGES)
    with relay(own, late) as uri:
        waybill("restore", "--uri", uri, "--from", tmp_path / "first", "--drop", "--replace-users")
    client.shop.command("updateUser", "ada", roles=[])
    client.shop.command("collMod", "invoices", index={"name": "at_1", "expireAfterSeconds": 3600})
    before = state(client)
    late.arrive(own)
    assert state(client) == before
    waybill("backup", "--uri", own.uri, "--out", tmp_path / "second")


def test_a_late_drop_of_an_index_spares_the_restored_one(own, client, tmp_path):
    invoices_and_a_view(client)
    waybill("backup", "--uri", own.uri, "--out", tmp_path)
    late = FirstCopies({"dropIndexes"})

    def withholds(name, *rest):
        if name == "insert":
            late.arrive(own)
        return late(name, *rest)

    with relay(own, withholds) as uri:
        waybill("restore", "--uri", uri, "--from", tmp_path, "--drop")
    with fails(11000):
        client.shop.invoices.insert_one({"number": 7})


def test_an_import_carries_on_when_another_revokes_its_permit(own, client, tmp_path):
    invoices_and_a_view(client)
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    before, first = state(client), FirstCopies(CHANGES)

    def revoke_once(*message):
        if first(*message):
            client.shop.command("getPermit", revoke=True)

    with relay(own, revoke_once) as uri:
        waybill("import", "--uri", uri, "--from", tmp_path, "--drop")
    assert state(client) == before


def stop_while_publishing(cluster, *restore):
    """Runs a restore until it has given one collection its real name."""
    fault = {"failCommands": ["renameCollection"], "errorCode": 8}
    with cluster.router(0) as router:
        router.admin.command("configureFailPoint", "failCommand", mode={"skip": 2}, data=fault)
        try:
            assert "UNFINISHED" in waybill(*restore, "--uri", f"mongodb://127.0.0.1:{cluster.ports[0]}", succeeds=False)
        finally:
            router.admin.command("configureFailPoint", "failCommand", mode="off")


@pytest.mark.parametrize("replaces", [False, True])
def test_a_restore_opens_the_names_that_another_left_closed(own, client, tmp_path, replaces):
    for collection in client.shop.a, client.yard.b:
        collection.insert_one({"_id": 1})
        waybill("backup", "--uri", own.uri, "--out", tmp_path / collection.name)
    if not replaces:
        client.yard.b.drop()
    stop_while_publishing(own, "restore", "--from", tmp_path / "b", "--drop")
    said = waybill("restore", "--uri", own.uri, "--from", tmp_path / "a", "--drop")
    assert list(client.yard.b.find()) == [{"_id": 1}] * replaces and "left yard.b closed" in said
    assert client.yard.list_collection_names() == ["b"] * replaces
    client.drop_database("yard")


@pytest.mark.parametrize(("overtaken", "moment"), [("b", {"create": "a"}), ("a", {"drop": "b"})])
def test_an_overtaken_restore_leaves_the_others_collections_whole_and_open(own, client, tmp_path, overtaken, moment):
    for collection in client.shop.a, client.shop.b:
        collection.insert_one({"_id": 1})
        waybill("backup", "--uri", own.uri, "--out", tmp_path / collection.name)
    before, overtakings = state(client), []
    client.shop.b.drop()
    client.shop.command("create", "b", restoring="adding")

    def overtake(_name, command, _frame):
        if not overtakings and moment.items() <= command.items():
            overtakings.append(waybill("restore", "--uri", own.uri, "--from", tmp_path / "b", "--drop"))

    with relay(own, overtake) as uri:
        waybill("restore", "--uri", uri, "--from", tmp_path / overtaken, "--drop", succeeds=False)
    assert overtakings and state(client) == before


@pytest.mark.parametrize("overtaking", ["first", "second"])
def test_an_overtaken_restore_can_be_killed_at_any_later_command(own, client, tmp_path, overtaking):
    for collection in client.shop.a, client.shop.b:
        collection.insert_one({"_id": 1})
    for name in "first", "second":
        waybill("backup", "--uri", own.uri, "--out", tmp_path / name)
    closed = []

    def overtake(_name, command, _frame):
        if not closed and command.get("create") == "a":
            waybill("restore", "--uri", own.uri, "--from", tmp_path / overtaking, "--drop")
        elif not closed:
            return
        closed.append(client.shop.list_collection_names(filter={"options.restoring": {"$exists": True}}))

    with relay(own, overtake) as uri:
        waybill("restore", "--uri", uri, "--from", tmp_path / "first", "--drop", succeeds=False)
    assert closed and not any(closed)


def test_nothing_can_be_put_where_a_restore_would_discard_it(client):
    client.shop.precious.insert_one({})
    client.shop.command("create", "closed", restoring="adding")
    for old, new in ("precious", "closed"), ("closed", "other"):
        with fails(117):
            client.shop[old].rename(new, dropTarget=True)
    with fails(117):
        client.shop.missing.aggregate([{"$out": "closed"}])
    with fails(2):
        client.shop.command("collMod", "precious", restoring="adding")


def test_only_a_restores_parts_can_be_digested_by_group(client):
    client.shop.a.insert_one({})
    with fails(73):
        client.shop.command("digestSnapshot", "a")


def last_part(client):
    return client[STAGING][max(name for name in client[STAGING].list_collection_names() if name.startswith("part."))]


HARMS = {
    "a part is dropped": lambda client: last_part(client).drop(),
    "a part loses a document": lambda client: last_part(client).delete_one({}),
    "a part loses its index": lambda client: last_part(client).drop_indexes(),
    "one in place is dropped": lambda client: client.shop.a.drop(),
    "one in place loses its index": lambda client: client.shop.a.drop_indexes(),
    "one in place gets a longer lifetime": lambda client: client.shop.command("collMod", "a", index={"name": "n_1", "expireAfterSeconds": 99}),
    "one in place is emptied": lambda client: client.shop.a.delete_many({}),
    "one in place is replaced": lambda client: client.shop.a.aggregate([{"$set": {"other": True}}, {"$out": "a"}]),
}


@pytest.mark.parametrize("harm", HARMS)
def test_a_restore_that_is_carried_on_makes_good_its_parts_and_keeps_what_is_in_place(own, client, tmp_path, harm):
    for name in "ab":
        client.shop[name].create_index("n", unique=True, expireAfterSeconds=60)
        client.shop[name].insert_many({"n": number} for number in range(3))
    waybill("backup", "--uri", own.uri, "--out", tmp_path)

    def use(is_harmed):
        client.shop.a.insert_one({"_id": "receipt"})
        if is_harmed:
            HARMS[harm](client)

    use("in place" in harm)
    expected, restore = state(client), ["restore", "--from", tmp_path, "--drop"]
    client.shop.b.insert_one({"n": "since the backup"})
    stop_while_publishing(own, *restore)
    use(True)
    waybill(*restore, "--uri", own.uri)
    assert state(client) == expected


def test_a_restore_that_was_given_up_is_not_carried_on(own, client, tmp_path):
    for name in "abc":
        client.shop[name].insert_one({"crates": 100})
    waybill("backup", "--uri", own.uri, "--out", tmp_path)
    before, restore = state(client), ["restore", "--from", tmp_path, "--drop"]
    stop_while_publishing(own, *restore)
    client.shop.command("collMod", "b", restoring="off")
    for name, crates in ("a", -10), ("b", 10):
        client.shop[name].update_one({}, {"$inc": {"crates": crates}})
    assert "shop.b has been opened" in waybill(*restore, "--uri", own.uri, succeeds=False)
    client.shop.command("collMod", "c", restoring="off")
    waybill(*restore, "--uri", own.uri)
    assert state(client) == before


@pytest.mark.parametrize(
    ("moment", "harm"), [("insert", "a part loses its index"), ("insert", "a part is dropped"), ("restoreBalancer", "one in place is replaced")]
)
def test_a_restore_compares_its_result_with_the_backup(own, client, tmp_path, moment, harm):
    client.shop.a.create_index("at", **{"expireAfterSeconds": 60} if moment == "restoreBalancer" else {})
    client.shop.a.insert_one({})
    waybill("backup", "--uri", own.uri, "--out", tmp_path)
    with relay(own, lambda name, *_: name == moment and HARMS[harm](client) and False) as uri:
        assert "UNFINISHED" in waybill("restore", "--uri", uri, "--from", tmp_path, "--drop", succeeds=False)


def test_a_replaced_user_keeps_nothing_that_the_backup_lacks(own, client, tmp_path):
    client.shop.command("createUser", "ada", pwd="secret", roles=["read"])
    waybill("backup", "--uri", own.uri, "--out", tmp_path)
    before = state(client)
    client.shop.command("updateUser", "ada", customData={"approves": True})
    waybill("restore", "--uri", own.uri, "--from", tmp_path, "--replace-users")
    assert state(client) == before


def test_a_collection_sharded_on_its_ttl_field_is_imported_with_its_ttl(own, client, tmp_path):
    client.shop.scans.create_index("at", expireAfterSeconds=60)
    client.admin.command("shardCollection", "shop.scans", key={"at": 1})
    client.shop.scans.insert_one({"at": "never"})
    before = state(client)
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    waybill("import", "--uri", own.uri, "--from", tmp_path, "--drop")
    assert state(client) == before


def test_a_renamed_file_goes_to_the_collection_of_its_new_name(own, client, tmp_path):
    client.shop.invoices.insert_one({"_id": "monday"})
    client.shop["é" * 100].insert_one({})
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    client.shop.invoices.insert_one({"_id": "tuesday"})
    before = state(client)
    for ending in (".bson", ".metadata.json"):
        (tmp_path / f"shop/invoices{ending}").rename(tmp_path / f"shop/monday{ending}")
    assert "shop.monday" in waybill("import", "--uri", own.uri, "--drop", "--from", tmp_path / "shop/monday.bson")
    waybill("import", "--uri", own.uri, "--drop", "--from", tmp_path)
    assert client.shop.monday.distinct("_id") == ["monday"]
    client.shop.monday.drop()
    assert state(client) == before


def unmakeable(directory):
    (directory / "b.metadata.json").write_text(json.dumps({"options": {"encryptedFields": {"fields": []}}}))


@pytest.mark.parametrize(
    ("spoil", "named", "complaint"),
    [
        (lambda directory: (directory / "b.jsonl").write_text("{}"), "", "both for shop.b"),
        (lambda directory: (directory / "b.bson").write_text("{}"), "", "can be read"),
        (unmakeable, "", "not made again"),
        (lambda directory: (directory / "b.bson").rename(directory / "monday.bson"), "", "no file of documents"),
        (lambda directory: None, "b.metadata.json", "is metadata"),
    ],
)
def test_an_import_that_cannot_succeed_drops_nothing(own, client, tmp_path, spoil, named, complaint):
    client.shop.a.insert_one({})
    client.shop.b.insert_one({})
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    client.shop.a.insert_one({"_id": "since the export"})
    before = state(client)
    spoil(tmp_path / "shop")
    said = waybill("import", "--uri", own.uri, "--drop", "--from", tmp_path / "shop" / named, succeeds=False)
    assert complaint in said and state(client) == before


def test_a_shard_keys_index_keeps_its_ttl_however_its_direction_is_written(own, client, tmp_path):
    client.shop.command("createIndexes", "scans", indexes=[{"key": {"at": 1.0}, "name": "at", "expireAfterSeconds": 60}])
    client.admin.command("shardCollection", "shop.scans", key={"at": 1})
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    before = state(client)
    waybill("import", "--uri", own.uri, "--from", tmp_path, "--drop")
    assert state(client) == before


def test_an_import_drops_nothing_where_no_collection_can_be_made(own, client, tmp_path):
    """As in a database whose definitions are over their limit."""
    client.shop.a.insert_one({})
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    before, load = state(client), ["import", "--uri", f"mongodb://127.0.0.1:{own.ports[0]}/", "--from", tmp_path, "--drop"]
    with own.router(0) as router:
        refusal = {"failCommands": ["create"], "errorCode": 10334}
        router.admin.command("configureFailPoint", "failCommand", mode={"times": 1}, data=refusal)
    said = waybill(*load, succeeds=False)
    assert state(client) == before and "not made again" in said


@pytest.mark.parametrize("format", ["bson", "json"])
def test_no_name_and_no_empty_timestamp_is_lost_on_the_way(own, client, tmp_path, format):
    for collection in (client.shop.prelude, client.shop.oplog, client.local.rates, client.shop["system.notes"]):
        as_a_tool(collection.database, {"create": collection.name})
        collection.insert_one({"_id": 1, "ServerVersion": "6"})
        collection.update_one({}, {"$set": {"at": bson.Timestamp(0, 0)}})
    before = state(client)
    waybill("export", "--uri", own.uri, "--out", tmp_path, "--format", format)
    for directories in ([""], ["shop", "local"]):
        empty(client)
        for directory in directories:
            waybill("import", "--uri", own.uri, "--from", tmp_path / directory)
        assert state(client) == before


def test_what_an_export_or_an_import_leaves_out_makes_it_fail(own, client, tmp_path):
    client.shop.create_collection("checked", validator={"a": {"$eq": {"$numberInt": "7"}}})
    assert "metadata of shop.checked" in waybill("export", "--uri", own.uri, "--out", tmp_path, succeeds=False)
    (tmp_path / "stray.jsonl").write_text("{}")
    assert "stray.jsonl" in waybill("import", "--uri", own.uri, "--from", tmp_path, succeeds=False)


def test_an_export_fails_if_its_collection_is_renamed_under_it(own, client, tmp_path):
    client.shop.a.insert_one({})
    with relay(own, lambda _, command, frame: command.get("find") == "a" and client.shop.a.rename("b") and False) as uri:
        assert "renamed" in waybill("export", "--uri", uri, "--out", tmp_path, succeeds=False)


@pytest.mark.parametrize("replaces", [False, True])
@pytest.mark.parametrize("moment", ["insert", "createIndexes"])
def test_an_import_fails_if_its_collection_is_dropped_under_it(own, client, tmp_path, moment, replaces):
    """A replacement is loaded under another name, so the command says which to drop."""
    client.shop.create_collection("a", validator={"n": {"$exists": False}}).create_index("at")
    client.shop.a.insert_one({})
    waybill("export", "--uri", own.uri, "--out", tmp_path)
    before = state(client)
    if not replaces:
        client.shop.a.drop()
    with relay(own, lambda name, command, _: name == moment and client.shop[command[name]].drop()) as uri:
        assert "changed it" in waybill("import", "--uri", uri, "--from", tmp_path, "--drop", succeeds=False)
    assert not replaces or state(client) == before


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("verb", ["backup", "export"])
def test_every_new_directory_is_synced_into_its_parent(own, client, tmp_path, verb):
    client.shop.a.insert_one({})
    trace, out = tmp_path / "trace", tmp_path.resolve() / "2027/monday"
    subprocess.run(["strace", "-fy", "-etrace=fsync", "-o", trace, WAYBILL, verb, "--uri", own.uri, "--out", out], check=True)
    assert set(re.findall(r"fsync\(\d+<(.*?)>", trace.read_text())) >= {str(out), str(out.parent), str(out.parent.parent)}


def round_trip(cluster, client, directory):
    waybill("backup", "--uri", cluster.uri, "--out", directory)
    before = state(client)
    empty(client)
    waybill("restore", "--uri", cluster.uri, "--from", directory)
    assert state(client) == before


def test_a_restore_compares_the_documents_and_not_only_their_number(own, client, tmp_path):
    invoices_and_a_view(client)
    waybill("backup", "--uri", own.uri, "--out", tmp_path)
    before = state(client)

    def spoil(name, command, _):
        if name in ("count", "validate"):
            client[STAGING][command[name]].update_one({"number": 3}, {"$set": {"paid": True}})

    with relay(own, spoil) as uri:
        assert "its documents differ" in waybill("restore", "--uri", uri, "--from", tmp_path, "--drop", succeeds=False)
    waybill("restore", "--uri", own.uri, "--from", tmp_path, "--drop")
    assert state(client) == before


def test_a_view_whose_time_has_passed_is_restored(own, client, tmp_path):
    def bucket(*boundaries):
        return [{"$bucket": {"groupBy": "$at", "boundaries": boundaries, "default": "other"}}]

    def now():
        return client.admin.command("hello")["localTime"]

    def define(seconds):
        with contextlib.suppress(OperationFailure):
            deadline = now() + datetime.timedelta(seconds=seconds)
            client.shop.create_collection("due", viewOn="invoices", pipeline=bucket("$$NOW", deadline))
            return deadline

    client.shop.invoices.insert_one({})
    client.shop.create_collection("old", viewOn="invoices", pipeline=bucket(bson.Timestamp(1, 1), "$$CLUSTER_TIME"))
    deadline = eventually(lambda: define(0.5), "the view is defined before its deadline")
    eventually(lambda: now() > deadline, "the deadline has passed")
    round_trip(own, client, tmp_path)


def test_definitions_of_any_depth_are_backed_up(own, client, tmp_path):
    """Code with a scope takes two levels of JSON for one of BSON."""
    limit, value, made = sys.getrecursionlimit(), 1, 0
    sys.setrecursionlimit(10_000)
    try:
        for levels in range(1, 108):
            value = bson.Code("", {"a": value})
            if levels in (*range(28, 33), *range(100, 108)):
                with contextlib.suppress(OperationFailure):
                    client.shop.command("create", f"checked{levels}", validator={"x": {"$ne": value}})
                    client.shop.command("create", f"view{levels}", viewOn="a", pipeline=[{"$match": {"x": value}}])
                    if levels == 104:
                        client.shop.command("createUser", "ada", pwd="secret", roles=[], customData={"x": value})
                    made += 1
        assert made >= 5
        round_trip(own, client, tmp_path)
    finally:
        sys.setrecursionlimit(limit)


def test_large_definitions_are_backed_up_whole(own, client, tmp_path):
    rule = {"a": {"$eq": "x" * 1_900_000}}
    for number in range(2):
        client.shop.create_collection(f"checked{number}", validator=rule).create_index("b", partialFilterExpression=rule)
        client.shop.create_collection(f"view{number}", viewOn="a", pipeline=[{"$match": rule}])
    round_trip(own, client, tmp_path)
    assert client.shop.checked1.options()["validator"] == client.shop.view1.options()["pipeline"][0]["$match"] == rule
    assert client.shop.checked1.index_information()["b_1"]["partialFilterExpression"] == rule


def test_a_users_collection_is_kept_though_it_is_named_like_one_of_outs(own, client, tmp_path):
    old_name = f"tmp.agg_out.{bson.ObjectId.from_datetime(datetime.datetime(2020, 1, 1))}"
    client.shop[old_name].insert_one({})
    client.shop[old_name].aggregate([{"$out": f"tmp.agg_out.{bson.ObjectId()}"}])
    assert [client.shop[name].count_documents({}) for name in client.shop.list_collection_names()] == [1, 1]
    round_trip(own, client, tmp_path)


def test_a_backup_that_could_not_be_restored_is_kept_and_fails(own, client, tmp_path):
    """No cluster is known to hold such a thing, so its reply is changed on the way."""
    client.shop.checked.create_index("n", partialFilterExpression={"n": {"$exists": True}})
    with relay(own, lambda *_: False, lambda reply: reply.replace(b"$exists", b"$absent")) as uri:
        assert "shop.checked cannot be restored" in waybill("backup", "--uri", uri, "--out", tmp_path, succeeds=False)
    assert (tmp_path / "SHA256SUMS").exists()


def test_a_backup_of_the_first_release_is_restored(own, client):
    """59a52e3 made it, of a cluster of two groups."""
    assert "Restored 43 documents" in waybill("restore", "--uri", own.uri, "--from", Path(__file__).parent / "backup_59a52e3")
    shop = client.shop
    assert sorted(shop.invoices.distinct("number")) == list(range(20)) and shop.few.count_documents({}) == 2
    assert sorted(shop.pallets.distinct("_id")) == list(range(20))
    keys = {entry["_id"]: entry["key"] for entry in client.config.collections.find()}
    assert keys == {"shop.invoices": {"number": 1}, "shop.pallets": {"_id": "hashed"}}
    assert shop.scans.index_information()["at_1"]["expireAfterSeconds"] == 3600
    assert shop.scans.find_one({"_id": 0})["syncedAt"] == bson.Timestamp(0, 0)
    with fails(11000):
        shop.invoices.insert_one({"number": 7})
    with fails(121):
        shop.scans.insert_one({"weight": -1})
    assert shop.command("usersInfo", "ada")["users"][0]["customData"] == {"desk": 7}


@contextlib.contextmanager
def altered_first_backup(tmp_path):
    """The collections of a copy in `tmp_path / "backup"`, by name. Its sums are made right afterwards."""
    backup = shutil.copytree(Path(__file__).parent / "backup_59a52e3", tmp_path / "backup")
    manifest = json.loads((backup / "manifest.json").read_text())
    yield {collection["name"]: collection for collection in manifest["collections"]}
    (backup / "manifest.json").write_text(json.dumps(manifest))
    names = [line.split()[1] for line in (backup / "SHA256SUMS").read_text().splitlines()]
    (backup / "SHA256SUMS").write_text("".join(f"{hashlib.sha256((backup / name).read_bytes()).hexdigest()}  {name}\n" for name in names))


def add_documents(tmp_path, collection, documents, place=0):
    file = collection["files"][place]
    path = tmp_path / "backup" / file["path"]
    path.write_bytes(zstd.compress(zstd.decompress(path.read_bytes()) + b"".join(documents)))
    file["documents"] += len(documents)
    file["bytes"] += sum(map(len, documents))


def nested(number, levels, in_scope):
    """The bytes of a document that is so many levels deep."""
    value = {}
    for _ in range(levels - 2):
        value = {"a": value}
    return bson.encode({"_id": number, "v": bson.Code("", value) if in_scope else value})


REPEATS = {"$expr": {"$trim": {"input": "$a", "inpuT": "$b"}}}


def test_what_only_the_first_release_accepted_stops_no_restore(own, client, tmp_path):
    with altered_first_backup(tmp_path) as collections:
        collections["few"]["options"]["pipeline"] = [{"$sort": {"$natural": -1}}]
        collections["scans"]["options"] = list(bson.encode({"validator": REPEATS}).replace(b"inpuT", b"input"))
    restore, scans = ["restore", "--uri", own.uri, "--from", tmp_path / "backup"], client.shop.scans

    said = waybill(*restore)
    assert "shop.few is kept" in said and "the validator of shop.scans is kept" in said
    assert scans.count_documents({}) == 3 and client.shop.few.options()["pipeline"] == [{"$sort": {"$natural": -1}}]
    assert scans.index_information()["at_1"]["expireAfterSeconds"] == 3600 and "$expr" in scans.options()["validator"]
    with pytest.raises(OperationFailure):
        scans.insert_one({"a": "text"})
    client.shop.command("collMod", "scans", validator={"a": "text"})
    scans.insert_one({"a": "text"})

    waybill(*restore, "--drop", "--skip-validator", "shop.scans")
    assert scans.count_documents({}) == 3 and "validator" not in scans.options()


def test_the_deepest_documents_of_the_first_release_are_restored_and_can_be_moved_and_backed_up(own, client, tmp_path):
    deep = [nested(1000 + levels, levels, in_scope=True) for levels in (180, 181, 199, 200, 201)]
    with altered_first_backup(tmp_path) as collections:
        add_documents(tmp_path, collections["scans"], deep)
    waybill("restore", "--uri", own.uri, "--from", tmp_path / "backup")
    scans = client.shop.scans
    for group in ["g0", "g1"]:
        client.admin.command("moveCollection", "shop.scans", toShard=group)
    waybill("backup", "--uri", own.uri, "--out", tmp_path / "new")
    waybill("restore", "--uri", own.uri, "--from", tmp_path / "new", "--drop")
    assert set(deep) < set(contents(scans))

    # No ordinary write makes another, and not even a restore takes one that is too deep outside its scopes.
    with fails(15):
        scans.insert_one(RawBSONDocument(nested(7, 181, in_scope=True)))
    with fails(15):
        scans.update_one({"_id": 1181}, {"$set": {"weight": 1}})
    reply = client.shop.command("insert", "scans", documents=[RawBSONDocument(nested(7, 181, in_scope=False))], allowTwins=True)
    assert reply["writeErrors"][0]["code"] == 15
    assert scans.update_one({"_id": 1201}, {"$set": {"v": 0, "weight": 1}}).modified_count == 1
    assert scans.delete_one({"_id": 1200}).deleted_count == 1


def test_an_index_of_the_first_release_that_no_longer_works_costs_no_document(own, client, tmp_path):
    with altered_first_backup(tmp_path) as collections:
        capitals = {"a": {"$regex": r"\p{Lu}", "$options": "i"}}
        collections["scans"]["indexes"].append({"key": {"a": 1}, "name": "capitals", "partialFilterExpression": capitals})
        collections["scans"]["indexes"].append({"key": {"a": "hashed"}, "name": "unfit"})
        add_documents(tmp_path, collections["scans"], [bson.encode({"_id": "list", "a": [1, 2]})])
        add_documents(tmp_path, collections["invoices"], [bson.encode({"_id": 0, "number": {"a": [bson.Decimal128("1.1E-300")] * 60_000}})])
    said = waybill("restore", "--uri", own.uri, "--from", tmp_path / "backup", succeeds=False)
    assert re.findall("the index (.*) of shop.scans is left out: ", said) == ["capitals", "unfit"]
    assert f"refuses {said.count('is left out')} of the backup's indexes and shard keys" in said and "set aside" not in said
    assert "the shard key of shop.invoices is left out" in said and client.shop.invoices.count_documents({}) == 21
    assert client.shop.scans.count_documents({}) == 4 and set(client.shop.scans.index_information()) == {"_id_", "at_1"}


def test_twins_of_the_first_release_come_back_though_some_document_cannot_have_the_shard_key(own, client, tmp_path):
    def costly(id, count):
        return bson.encode({"_id": id, "number": {"a": [bson.Decimal128("1.1E-300")] * count}})

    twins = [bson.encode({"_id": "twin", "number": number}) for number in (100, 101)]
    misfits = [costly("twin", 6000), costly("alone", 6001), costly("twin", 6002)]
    # Nearly the longest that an `_id` may be, and of what is costliest.
    costliest_id = bson.encode({"_id": {"a": [bson.Decimal128("1.1E+308")] * 2500}, "number": 102})
    with altered_first_backup(tmp_path) as collections:
        add_documents(tmp_path, collections["invoices"], [twins[0], *misfits[:2], costliest_id])
        add_documents(tmp_path, collections["invoices"], [misfits[2], twins[1]], place=-1)
        collections["scans"]["name"] = "invoices.set_aside.1"
    shop = client.shop
    for arguments in [["--check"], ["--uri", own.uri]]:
        said = waybill("restore", "--from", tmp_path / "backup", *arguments, succeeds=False)
        assert re.findall("set aside in shop.invoices.(.*)", said) == ["set_aside.2", "set_aside.3"] and "left out" not in said
        assert "other collections hold 3 of the documents" in said and "refuses" not in said
    assert STAGING not in client.list_database_names()
    assert shop.invoices.count_documents({}) == 23 and {*twins, costliest_id} < set(contents(shop.invoices))
    assert sorted([*contents(shop.invoices.set_aside["2"]), *contents(shop.invoices.set_aside["3"])]) == sorted(misfits)
    assert shop.invoices.set_aside["1"].count_documents({}) == 3
    with fails(11000):
        shop.invoices.insert_one({"number": 7})
    round_trip(own, client, tmp_path / "new")


def test_the_right_documents_are_set_aside_from_a_file_that_has_superseded_ones(own: Cluster, client: MongoClient, tmp_path: Path) -> None:
    misfit = bson.encode({"_id": "costly", "number": {"a": [bson.Decimal128("1.1E-300")] * 6000}})
    twins = [bson.encode({"_id": "twin", "number": number}) for number in (100, 101)]
    with altered_first_backup(tmp_path) as collections:
        file, marks = collections["invoices"]["files"][0], "superseded.zst"
        bitmap = 1 << file["documents"]
        add_documents(tmp_path, collections["invoices"], [bson.encode({"_id": "deleted", "number": 102}), *twins, misfit])
        (tmp_path / "backup" / marks).write_bytes(zstd.compress(bitmap.to_bytes((file["documents"] + 7) // 8, "little")))
        file["superseded"] = {"path": marks, "documents": 1}
        with (tmp_path / "backup/SHA256SUMS").open("a") as sums:
            sums.write(f"0  {marks}\n")
    said = waybill("restore", "--uri", own.uri, "--from", tmp_path / "backup", succeeds=False)
    invoices = client.shop.invoices
    assert contents(invoices.set_aside["1"]) == [misfit] and "left out" not in said, said
    assert invoices.count_documents({}) == 22 and set(twins) < set(contents(invoices))


def test_indexes_that_are_too_much_work_for_one_command_are_restored(own, client, tmp_path):
    for number in range(40):
        rule = {"a": {"$eq": [bson.Decimal128("1.5") if number % 2 else 1.5] * 2000 + [number]}}
        client.shop.picky.create_index("b", name=f"b{number}", partialFilterExpression=rule)
    round_trip(own, client, tmp_path)


def test_what_is_too_deep_in_the_first_releases_backup_is_restored(own, client, tmp_path):
    """59a52e3 made this too. Each `scope` is JavaScript that is 185 deep, and the others use what is now refused."""
    with tarfile.open(Path(__file__).parent / "backup_59a52e3_refused.tar.gz") as archive:
        archive.extractall(tmp_path / "old", filter="data")
    for arguments in [["--check"], ["--uri", own.uri]]:
        said = waybill("restore", "--from", tmp_path / "old", *arguments)
        assert set(re.findall(r"the view shop.view_(\w+) is kept", said)) == {"capital", "huge", "sorted_twice", "two_ids"}
        assert set(re.findall(r"the validator of shop.(\w+) is kept", said)) == {"capitals", "repeated"}

    shop = client.shop
    assert "waybill_unfinished_restore" not in client.list_database_names()
    assert set(shop.things.distinct("_id")) == {*range(10), "deep"} and {"name_1", "scoped"} < set(shop.things.index_information())
    assert "validator" in shop.scoped.options()
    shop.view_scope.find_one()
    assert shop.command("usersInfo", "ada")["users"][0]["customData"]
    assert all(shop[name].find_one() for name in ["capitals", "repeated", "scoped", "sound", "view_first"])
    assert shop.command("usersInfo", "ada")["users"][0]["roles"] == [{"role": "read", "db": "shop"}]
    with fails(121):
        shop.sound.insert_one({"name": 1})
    with fails(238):
        shop.view_capital.find_one()
    with fails(15):
        shop.create_collection("again", **shop.view_scope.options())
    # What was kept spoils no later backup.
    round_trip(own, client, tmp_path / "new")
