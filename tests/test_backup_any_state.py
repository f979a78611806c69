"""Whatever state a cluster accepts can be backed up, restored into any number of groups, and drained out of a group.

WAYBILL_TEST_SEEDS, as LOW-HIGH, chooses the seeds of the random test.
"""

import concurrent.futures
import contextlib
import hashlib
import json
import os
import threading

import bson
import pytest
from bson.raw_bson import RawBSONDocument
from commotion import Commotion, nested, state
from harness import Cluster, as_a_tool, eventually, fails, locate, shard
from pymongo import MongoClient
from pymongo.errors import OperationFailure
from tools import finish, started, wait_for, waybill

FIRST_SEED, LAST_SEED = map(int, os.environ.get("WAYBILL_TEST_SEEDS", "1-1").split("-"))
ACCOUNTS, BALANCE = 50, 100


@pytest.fixture(scope="module")
def pair():
    with Cluster.running(groups=3, settings={"history_s": 6}) as source, Cluster.running(groups=1) as target:
        yield source, target


@pytest.fixture
def old(pair):
    with MongoClient(pair[0].uri) as client:
        yield client
        empty(client)


@pytest.fixture
def round_trip(pair, old, tmp_path):
    """Backs up and restores, and checks that nothing differs."""

    def run():
        waybill("backup", "--uri", pair[0].uri, "--out", tmp_path)
        assert not differences(state(old), restored(pair[1], tmp_path))

    return run


def empty(client):
    for name in set(client.list_database_names()) - {"config"}:
        client.drop_database(name)
    for user in client.admin.command("usersInfo", {"forAllDBs": True}, showCustomData=False)["users"]:
        client[user["db"]].command("dropUser", user["user"])


def restored(cluster, backup):
    with MongoClient(cluster.uri) as client:
        empty(client)
        waybill("restore", "--uri", cluster.uri, "--from", backup)
        return state(client)


def differences(a, b):
    return {part: (repr(a.get(part))[:500], repr(b.get(part))[:500]) for part in a | b if a.get(part) != b.get(part)}


@contextlib.contextmanager
def repeating(*steps):
    """Repeats each in a thread of its own. Gives a test of whether any has failed."""
    stop = threading.Event()

    def repeat(step):
        while not stop.is_set():
            step()

    with concurrent.futures.ThreadPoolExecutor(len(steps)) as pool:
        running = [pool.submit(repeat, step) for step in steps]
        try:
            yield lambda: any(each.done() for each in running)
        finally:
            stop.set()
        for each in running:
            each.result()


def add_ballast(client):
    """It is copied first, and keeps a backup from the other collections for as long as its pace says."""
    client.aardvark.ballast.insert_many({"_id": number, "text": "x" * 100_000} for number in range(40))


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_random_commands_leave_a_state_that_restores_and_drains(seed, tmp_path):
    with (
        Cluster.running(groups=3) as source,
        Cluster.running(groups=[1, 2, 4][seed % 3]) as target,
        MongoClient(source.uri) as client,
    ):
        crowd = [Commotion(client, f"{seed}.{number}") for number in range(3)]
        steps = [each.step for each in crowd]
        add_ballast(client)

        # These have times that fall in the middle of commands. What they should hold is unknown, but they must restore.
        with repeating(*steps) as has_failed:
            for number in range(1, 4):
                due = 100 * number
                eventually(lambda due=due: has_failed() or all(each.steps > due for each in crowd), "commands have run", 200)
                assert "again" not in waybill("backup", "--uri", source.uri, "--out", tmp_path / str(number))
        for number in range(1, 4):
            restored(target, tmp_path / str(number))

        before = state(client)
        with started("backup", "--uri", source.uri, "--out", tmp_path / "slow", "--jobs", 1, "--mib-per-s", 2) as backup:
            eventually((tmp_path / "slow/data").exists, "the backup has its time")
            with repeating(*steps):
                assert "again" not in finish(backup)
        assert not differences(before, restored(target, tmp_path / "slow"))

        before = state(client)
        try:
            eventually(lambda: client.admin.command("removeShard", f"g{seed % 3}")["state"] == "completed", "it is drained")
        except AssertionError as error:
            error.add_note(source.log_tails())
            raise
        assert not differences(before, state(client))


def test_a_backup_keeps_its_time_through_drops_renames_and_out(pair, old, tmp_path):
    add_ballast(old)
    db = old.shop
    for name in ["dropped", "renamed", "replaced", "sharded", "emptied", "report"]:
        (shard(db[name]) if name == "dropped" else db[name]).insert_many({"_id": key, "of": name} for key in range(100))
    before = state(old)
    with started("backup", "--uri", pair[0].uri, "--out", tmp_path, "--jobs", 1, "--mib-per-s", 0.25) as backup:
        wait_for(backup, "Backing up")
        db.dropped.drop()
        db.renamed.rename("replaced", dropTarget=True)
        shard(db.sharded)
        db.emptied.delete_many({})
        shard(db.emptied)
        # The backup lasts longer than the history that groups keep unasked, and meets a primary that saw no drop.
        with repeating(lambda: db.sharded.aggregate([{"$out": "report"}])):
            wait_for(backup, "Backing up")
        with pair[0].killed(pair[0].primary("g1")), repeating(lambda: db.sharded.aggregate([{"$limit": 1}, {"$out": "other"}])):
            assert "again" not in finish(backup)
    assert not differences(before, restored(pair[1], tmp_path))


def test_no_update_can_store_what_is_too_deep_to_insert(old, round_trip):
    old.shop.things.insert_one({"_id": 1})
    for operator in ["$push", "$addToSet"]:
        with pytest.raises(OperationFailure):
            old.shop.things.update_one({}, {operator: {".".join("p" * 180): {"$each": []}}})
    round_trip()


def test_no_index_is_made_unique_beside_its_twin(old, round_trip):
    old.shop.things.create_index("number")
    old.shop.things.create_index("number", unique=True, name="one_of_each")
    old.shop.command("collMod", "things", index={"name": "number_1", "prepareUnique": True})
    with fails(85):
        old.shop.command("collMod", "things", index={"name": "number_1", "unique": True})
    round_trip()


def test_a_language_that_a_text_index_does_not_read_is_restored(old, round_trip):
    old.shop.things.create_index([("note", "text")])
    old.shop.things.insert_one({"note": {"language": "pl"}})
    round_trip()


def test_a_shard_keys_index_does_not_take_the_clustered_name(old, round_trip):
    things = old.shop.create_collection("things", clusteredIndex={"key": {"_id": 1}, "unique": True, "name": "depot_1"})
    shard(things, {"depot": 1}).insert_one({"depot": 1})
    assert [index["name"] for index in things.list_indexes()] == ["depot_1", "depot_1_key"]
    round_trip()


def test_keys_too_deep_to_be_bounds_do_not_stop_a_drain():
    with Cluster.running(groups=3) as cluster, MongoClient(cluster.uri) as client:
        things = shard(client.shop.things, {"site": 1})
        things.insert_many({"site": {"n": number, "deep": nested(178)}} for number in range(100))
        before, [home] = state(client), locate(things, [things.find_one()])
        eventually(lambda: client.admin.command("removeShard", home)["state"] == "completed", "it is drained")
        assert not differences(before, state(client))
        with fails(2, mentioning="bound"):
            client.admin.command("split", things.full_name, middle={"site": nested(178)})


def test_a_transaction_that_is_open_during_sharding_cannot_commit_an_array_key(old, round_trip):
    old.shop.things.insert_one({"_id": 0, "site": 0})
    old.shop.things.create_index("site")
    with old.start_session() as session:
        session.start_transaction()
        old.shop.things.insert_one({"_id": 1, "site": [1, 2]}, session=session)
        shard(old.shop.things, {"site": 1})
        with fails(251, "TransientTransactionError"):
            session.commit_transaction()
    round_trip()


def test_writes_that_race_sharding_leave_no_array_key(old):
    for number in range(10):
        things = old.shop[f"things{number}"]
        things.insert_many({"site": site} for site in range(100))
        things.create_index("site")

        def write_an_array(things=things):
            with contextlib.suppress(OperationFailure):
                made = things.insert_one({"site": [1, 2]}).inserted_id
                is_sharded = old.config.collections.find_one({"_id": things.full_name})
                things.delete_one({"_id": made})
                assert not is_sharded

        with repeating(write_an_array), contextlib.suppress(OperationFailure):
            shard(things, {"site": 1})


def test_a_refused_shard_key_restricts_no_later_write(old):
    old.shop.things.insert_one({"site": [1]})
    with pytest.raises(OperationFailure):
        shard(old.shop.things, {"site": 1})
    old.shop.things.insert_one({"site": [2]})


def test_a_dropped_collections_shard_key_restricts_no_later_write(pair):
    with pair[0].router(0) as first, pair[0].router(1) as second:
        shard(first.shop.things, {"site": 1}).insert_one({"site": 1})
        second.shop.things.drop()
        first.shop.things.insert_one({"site": [1]})
        first.shop.things.drop()


def test_views_cannot_be_chained_too_deep_from_the_top(old, round_trip):
    for number in range(20):
        old.shop.command("create", f"v{99 - number}", viewOn=f"v{98 - number}")
    with fails(165):
        old.shop.command("create", "v79", viewOn="v78")
    old.shop.v79.insert_one({"_id": 1})
    assert list(old.shop.v99.find()) == [{"_id": 1}]
    round_trip()


def test_a_cycle_of_views_comes_back(old, round_trip):
    """Two views that are defined at the same moment can make one."""
    for name, source in ["ab", "ba"]:
        old.shop.command("create", name, viewOn=source, checkNesting=False)
    with fails(165):
        old.shop.a.find_one()
    round_trip()


def test_the_shard_keys_index_may_be_gone_and_its_name_taken(old, round_trip):
    for name in ["gone", "taken"]:
        shard(old.shop[name], {"site": 1}).insert_one({"site": 1})
        as_a_tool(old.shop, {"dropIndexes": name, "index": "site_1"})
    old.shop.taken.create_index("site", partialFilterExpression={"site": {"$gt": 5}})
    round_trip()


def test_names_that_are_now_reserved_come_back(old, round_trip):
    for collection in (old.shop.things, old.shop["system.notes"], old.Shop.things, old.local.rates):
        old.shop.new.insert_one({"_id": collection.full_name})
        as_a_tool(old.admin, {"renameCollection": "shop.new", "to": collection.full_name})
        as_a_tool(collection.database, {"create": "system.view", "viewOn": "things"})
    old.Shop.more.insert_one({})
    round_trip()


def test_sharding_cannot_add_an_index_beyond_the_limit(old):
    old.shop.command("createIndexes", "things", indexes=[{"key": {f"f{n}": 1}, "name": f"f{n}"} for n in range(63)])
    with fails(67):
        shard(old.shop.things, {"site": 1})


def test_an_index_cannot_give_a_document_more_entries_than_an_insert_may(old, round_trip):
    old.shop.things.insert_one({"_id": 1, "tags": list(range(70_000))})
    old.shop.things.create_index("tags")
    with fails(146):
        old.shop.things.create_index([("tags", -1)])
    [home] = locate(old.shop.things, [{"_id": 1}])
    old.admin.command("moveCollection", "shop.things", toShard="g1" if home == "g0" else "g0")
    round_trip()


def test_a_filter_that_repeats_a_field_keeps_both_conditions(old, round_trip):
    body = bson.encode({"n": {"$gt": 1}})[4:-1] + bson.encode({"n": {"$lt": 5}})[4:]
    between = RawBSONDocument((len(body) + 4).to_bytes(4, "little") + body)
    old.shop.things.insert_many({"site": 1, "n": number} for number in range(3))
    old.shop.command("createIndexes", "things", indexes=[{"key": {"site": 1}, "name": "one", "unique": True, "partialFilterExpression": between}])
    old.shop.command("collMod", "things", validator=between)
    old.shop.command("create", "some", viewOn="things", pipeline=[{"$match": between}])
    old.shop.command("createUser", "ann", pwd="s3cret", roles=[], customData=between)
    round_trip()


def test_a_restore_replaces_a_view_with_a_collection(pair, old, tmp_path):
    old.shop.things.insert_one({"_id": 1})
    waybill("backup", "--uri", pair[0].uri, "--out", tmp_path)
    old.shop.things.drop()
    old.shop.command("create", "things", viewOn="others")
    waybill("restore", "--uri", pair[0].uri, "--from", tmp_path, "--drop")
    assert list(old.shop.things.find()) == [{"_id": 1}]


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"shard_key": {"tags": 1}}, "array"),
        ({"indexes": [{"key": {"site": 1}, "name": "one", "unique": True}]}, "duplicate key"),
        ({"indexes": [{"key": {"tags": "hashed"}, "name": "one"}]}, "array"),
        ({"indexes": [{"key": {"a": 1}, "name": "one"}, {"key": {"b": 1}, "name": "one"}]}, "same name"),
        ({"shard_key": {"site": 1}, "indexes": [{"key": {"n": 1}, "name": "one", "prepareUnique": True}]}, "shard key"),
        ({"options": {"validator": "text"}}, "must be an object"),
        ({"indexes": [{"key": {"a": 1}, "name": "one", "partialFilterExpression": {"$nothing": 1}}]}, "$nothing"),
        ({"options": {"viewOn": "other", "pipeline": [{"$nothing": 1}]}}, "$nothing"),
        ({"options": {"viewOn": "other", "pipeline": [{"$out": "copy"}]}}, "only read"),
    ],
)
def test_the_check_finds_what_a_restore_would_refuse(pair, old, tmp_path, change, complaint):
    """No cluster holds such things now, but backups outlive the releases that made them."""
    old.shop.things.insert_many({"site": 1, "n": number, "tags": [1, 2]} for number in range(2))
    waybill("backup", "--uri", pair[0].uri, "--out", tmp_path)
    said = check_altered(tmp_path, "collections", change)
    assert "shop.things cannot be restored" in said and complaint in said


def test_an_index_that_repeats_another_costs_no_documents(pair, old, tmp_path):
    old.shop.things.insert_one({"a": 1})
    waybill("backup", "--uri", pair[0].uri, "--out", tmp_path)
    said = check_altered(tmp_path, "collections", {"indexes": [{"key": {"a": 1}, "name": name} for name in ("one", "two")]})
    assert "the index two of shop.things is left out" in said and "would bring back every document" in said


@pytest.mark.parametrize(
    ("change", "complaint"),
    [({"roles": [{"role": "pilot", "db": "shop"}]}, "roles"), ({"credentials": {}}, "SCRAM"), ({"user": ""}, "name")],
)
def test_the_check_finds_a_user_that_a_restore_would_refuse(pair, old, tmp_path, change, complaint):
    old.shop.command("createUser", "ada", pwd="secret", roles=["read"])
    try:
        waybill("backup", "--uri", pair[0].uri, "--out", tmp_path)
    finally:
        old.shop.command("dropUser", "ada")
    said = check_altered(tmp_path, "users", change)
    assert "@shop cannot be restored" in said and complaint in said


def check_altered(backup, part, change):
    """Changes the first of a backup's collections or users, and gives the check's complaint."""
    path, sums = backup / "manifest.json", backup / "SHA256SUMS"
    manifest, old_sum = json.loads(path.read_text()), hashlib.sha256(path.read_bytes()).hexdigest()
    manifest[part][0].update(change)
    path.write_text(json.dumps(manifest))
    sums.write_text(sums.read_text().replace(old_sum, hashlib.sha256(path.read_bytes()).hexdigest()))
    return waybill("restore", "--check", "--from", backup, succeeds=False)


@pytest.mark.parametrize("url", ["s3://bucket/monday", "gs://bucket/x", "file:///tmp/x", "s3:/bucket/monday"])
def test_a_url_is_not_taken_for_a_path(pair, tmp_path, monkeypatch, url):
    monkeypatch.chdir(tmp_path)
    for verb, flag in [("backup", "--out"), ("export", "--out"), ("restore", "--from"), ("import", "--from")]:
        with started(verb, "--uri", pair[0].uri, flag, url) as process:
            assert "URLs are not supported" in process.communicate()[1] and process.returncode != 0
    assert not list(tmp_path.iterdir())
