"""`refineCollectionShardKey`: its rules, what it does to a collection in use, and the tools that follow one."""

import contextlib
import random
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import MaxKey, MinKey
from harness import Cluster, eventually, fails, locate, shard
from pymongo import MongoClient, ReturnDocument
from pymongo.errors import PyMongoError
from test_archive import archived, clear, everything, following, now, restore
from test_standby import Pair, repeating
from tools import finish, waybill

BAD_VALUE, NOT_FOUND, INVALID_OPTIONS, NOT_SHARDED, NOT_IMPLEMENTED = 2, 26, 72, 118, 238
OLD, NEW = {"customer": 1}, {"customer": 1, "order": 1}
ORDERS, BALANCE = 400, 100


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=3) as running, running.router(0) as client:
        client.admin.command("balancerStop")
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.router(0) as connected:
        yield connected


def refine(collection, key=NEW):
    return collection.database.client.admin.command("refineCollectionShardKey", collection.full_name, key=key)


def indexed(collection, key=NEW, **options):
    collection.create_index(list(key.items()), **options)
    return collection


def give(collection, start, group):
    collection.database.client.admin.command("moveRange", collection.full_name, min=start, toShard=group)


def shardings(client):
    return list(client.config.collections.find({}, {"key": 1, "earlierKeyLengths": 1}))


def key_of(collection):
    return collection.database.client.config.collections.find_one({"_id": collection.full_name})["key"]


def with_twins(orders):
    """Two customers have an order with one `_id`, and both are in g0."""
    shard(orders, OLD)
    give(orders, {"customer": MinKey()}, "g0")
    give(orders, {"customer": "b"}, "g1")
    orders.insert_many([{"_id": 1, "customer": customer, "order": 1} for customer in "ab"])
    give(orders, {"customer": "b"}, "g0")
    return indexed(orders)


@pytest.mark.parametrize(
    "key, index, code",
    [
        ({}, None, BAD_VALUE),
        ({"customer": 1, "order": -1}, {}, BAD_VALUE),
        ({"order": 1, "customer": 1}, {}, INVALID_OPTIONS),
        ({"customer": "hashed", "order": 1}, {}, INVALID_OPTIONS),
        (NEW, None, INVALID_OPTIONS),
        (NEW, {"sparse": True}, INVALID_OPTIONS),
        (NEW, {"hidden": True}, INVALID_OPTIONS),
        (NEW, {"partialFilterExpression": {"open": True}}, INVALID_OPTIONS),
        (NEW, {"collation": {"locale": "fr"}}, INVALID_OPTIONS),
    ],
)
def test_a_key_that_mongodb_refuses_is_refused_with_its_code(db, key, index, code):
    orders = shard(db.orders, OLD)
    if index is not None:
        indexed(orders, key, **index)
    with fails(code):
        refine(orders, key)
    assert key_of(orders) == OLD


def test_only_a_sharded_collection_that_is_no_time_series_has_a_key_to_refine(db):
    db.plain.insert_one({})
    db.create_collection("view", viewOn="plain")
    indexed(shard(db.create_collection("series", timeseries={"timeField": "at", "metaField": "customer"}), OLD))
    for collection, code in [(db.missing, NOT_FOUND), (db.view, NOT_FOUND), (db.plain, NOT_SHARDED), (db.series, NOT_IMPLEMENTED)]:
        with fails(code):
            refine(collection)


def test_a_unique_index_that_begins_with_the_old_key_alone_must_be_made_again(db):
    orders = indexed(shard(db.orders, OLD))
    indexed(orders, {"customer": 1, "invoice": 1}, unique=True, name="invoices").insert_one({"customer": "a", "order": 1, "invoice": 1})
    with fails(INVALID_OPTIONS, mentioning="invoices"):
        refine(orders)
    orders.drop_index("invoices")
    refine(orders)
    indexed(orders, {"customer": 1, "invoice": 1}, unique=True)
    give(orders, {"customer": "a", "order": 5}, "g1" if locate(orders, [{}]) == ["g0"] else "g0")
    with fails(11000):
        orders.insert_one({"customer": "a", "order": 9, "invoice": 1})


def test_bounds_and_zones_are_lengthened_and_a_stream_shows_it(client, db):
    orders = indexed(shard(db.orders, OLD))
    client.admin.command("addShardToZone", "g2", zone="late")
    client.admin.command("updateZoneKeyRange", orders.full_name, min={"customer": "m"}, max={"customer": MaxKey()}, zone="late")
    with orders.watch(show_expanded_events=True) as stream:
        for _ in range(2):
            refine(orders)
        orders.insert_one({"_id": 1, "customer": "a", "order": 2})
        refined, inserted = next(stream), next(stream)
    assert (refined["operationType"], refined["operationDescription"]) == ("refineCollectionShardKey", {"shardKey": NEW, "oldShardKey": OLD})
    assert inserted["documentKey"] == {"customer": "a", "order": 2, "_id": 1}
    least, middle, greatest = ({"customer": first, "order": rest} for first, rest in [(MinKey(), MinKey()), ("m", MinKey()), (MaxKey(), MaxKey())])
    uuid = client.config.collections.find_one({"_id": orders.full_name})["uuid"]
    assert [(it["min"], it["max"]) for it in client.config.chunks.find({"uuid": uuid})] == [(least, middle), (middle, greatest)]
    assert [(it["min"], it["max"]) for it in client.config.tags.find({"ns": orders.full_name})] == [(middle, greatest)]
    client.admin.command("updateZoneKeyRange", orders.full_name, min=middle, max=greatest, zone=None)
    assert client.config.tags.count_documents({"ns": orders.full_name}) == 0


@pytest.mark.parametrize("old, new", [(OLD, NEW), (OLD, OLD | {"order": "hashed"}), ({"customer": "hashed"}, {"customer": "hashed", "_id": 1})])
def test_a_program_that_knows_only_the_old_key_goes_on_working(client, db, old, new):
    orders = indexed(shard(db.orders, old), new)
    orders.insert_many({"_id": number, "customer": "a", "order": number, "hits": 0} for number in range(100))
    refine(orders, new)
    client.admin.command("split", orders.full_name, find={"customer": "a", "order": 0, "_id": 0})
    [owner] = locate(orders, [{"customer": "a", "order": 0, "_id": 0}])
    client.admin.command("moveChunk", orders.full_name, find={"customer": "a", "order": 0, "_id": 0}, to="g1" if owner == "g0" else "g0")
    assert sorted(Counter(locate(orders, orders.find())).values()) == [50, 50]
    for number in range(100):
        assert orders.update_one({"customer": "a", "_id": number}, {"$inc": {"hits": 1}}).modified_count == 1
    assert orders.find_one_and_update({"customer": "a"}, {"$inc": {"hits": 1}}, sort={"order": -1}, return_document=ReturnDocument.AFTER)["_id"] == 99
    assert orders.update_one({"customer": "a", "note": "new"}, {"$set": {"hits": 5}}, upsert=True).upserted_id
    assert orders.replace_one({"customer": "a", "_id": 7}, {"customer": "a", "hits": 1}).modified_count == 1
    orders.insert_one({"customer": "a", "hits": 0})
    assert orders.delete_one({"customer": "a", "hits": 2}).deleted_count == 1
    assert orders.update_many({"customer": "a"}, {"$inc": {"hits": 1}}).modified_count == 101
    assert Counter(it["hits"] for it in orders.find({"customer": "a"})) == {1: 1, 2: 99, 6: 1}


@pytest.mark.parametrize("on", [{}, {"on": ["_id", "customer"]}], ids=["default", "old_key"])
@pytest.mark.parametrize("matched, paid", [("merge", 1), ("replace", 1), ([{"$set": {"paid": "$$new.paid"}}], 1), ("keepExisting", 0), ("fail", 0)])
def test_a_merge_that_knows_only_the_old_key_finds_its_documents(db, on, matched, paid):
    orders = indexed(shard(db.orders, OLD))
    give(orders, {"customer": MinKey()}, "g0")
    orders.insert_one({"_id": 1, "customer": "a", "order": 9, "paid": 0})
    refine(orders)
    give(orders, {"customer": "a", "order": 5}, "g1")

    def merge(number):
        db.aggregate([{"$documents": [{"_id": number, "customer": "a", "paid": 1}]}, {"$merge": {"into": orders.name, "whenMatched": matched, **on}}])

    with fails(11000) if matched == "fail" else contextlib.nullcontext():
        merge(1)
    merge(2)
    assert sorted((it["_id"], it["paid"]) for it in orders.find()) == [(1, paid), (2, 1)]


def test_a_merge_that_gives_the_new_key_tells_twins_apart(db):
    orders = indexed(shard(db.orders, OLD))
    give(orders, {"customer": MinKey()}, "g0")
    refine(orders)
    give(orders, {"customer": "a", "order": 5}, "g1")
    orders.insert_many({"_id": 1, "customer": "a", "order": order, "paid": 0} for order in (1, 9))
    db.aggregate([{"$documents": [{"_id": 1, "customer": "a", "order": 9, "paid": 1}]}, {"$merge": orders.name}])
    assert {it["order"]: it["paid"] for it in orders.find()} == {1: 0, 9: 1}


def test_an_update_from_before_finds_its_own_document_among_twins(db):
    orders = with_twins(db.orders)
    with orders.watch() as stream:
        start = stream.resume_token
    orders.update_one({"_id": 1, "customer": "b"}, {"$set": {"note": "first"}})
    orders.update_one({"_id": 1, "customer": "b"}, {"$set": {"order": 2}})
    refine(orders)
    give(orders, {"customer": "b", "order": 5}, "g1")
    orders.insert_one({"_id": 1, "customer": "b", "order": 9})
    with orders.watch(resume_after=start, full_document="updateLookup") as stream:
        assert next(stream)["fullDocument"] == {"_id": 1, "customer": "b", "order": 2, "note": "first"}


def test_an_archive_restores_a_time_on_either_side_and_a_backup_builds_on_one_from_before(tmp_path):
    with Cluster.running(groups=2) as source, Cluster.running(groups=2) as target, MongoClient(source.uri) as client, MongoClient(target.uri) as restored:
        client.admin.command("balancerStop")
        orders, states = with_twins(client.shop.orders), []
        waybill("backup", "--uri", source.uri, "--out", tmp_path / "first")
        with following(source.uri, tmp_path / "archive"):
            for step in (
                lambda: orders.update_one({"_id": 1, "customer": "b"}, {"$set": {"order": 2}}),
                lambda: refine(orders),
                lambda: give(orders, {"customer": "b", "order": 5}, "g1"),
                lambda: orders.insert_one({"_id": 1, "customer": "b", "order": 9}),
                lambda: orders.update_many({"customer": "b"}, {"$inc": {"order": 1}}),
            ):
                step()
                states.append((now(client), (everything(client), shardings(client))))
            archived(client, tmp_path / "archive")
        for moment, state in states:
            restore(target.uri, tmp_path / "archive", moment)
            assert (everything(restored), shardings(restored)) == state
            clear(restored)
        waybill("backup", "--uri", source.uri, "--out", tmp_path / "second", "--since", tmp_path / "first")
        waybill("restore", "--uri", target.uri, "--from", tmp_path / "second")
        assert everything(restored) == everything(client)
        assert shardings(restored) == shardings(client) == [{"_id": "shop.orders", "key": NEW, "earlierKeyLengths": [1]}]
        # The last release refuses a manifest with any field that it does not know.
        assert "earlier" not in (tmp_path / "second/manifest.json").read_text()
        clear(restored)
        waybill("export", "--uri", source.uri, "--db", "shop", "--out", tmp_path / "export")
        waybill("import", "--uri", target.uri, "--from", tmp_path / "export")
        assert shardings(restored) == shardings(client)


def test_a_standby_follows_it_without_a_copy():
    with Pair.running(2, 1) as pair, pair.following() as follower:
        for orders in (with_twins(pair.near.shop[f"orders{number}"]) for number in range(6)):
            changes = [{"$inc": {"order": 1}}, {"$inc": {"hits": 1}}]
            with repeating(lambda turn, orders=orders, changes=changes: orders.update_one({"_id": 1, "customer": "b"}, changes[turn % 2]), 2) as done:
                eventually(lambda done=done: done, "a write has been made")
                refine(orders)
        indexed(orders, NEW | {"_id": 1})
        pair.catch_up()
        pair.assert_alike()
        with fails(371):
            refine(pair.far.shop[orders.name], NEW | {"_id": 1})
        follower.send_signal(signal.SIGTERM)
        assert "copied again" not in finish(follower)


class History:
    """Writers who know only the old key. Each write leaves a mark of its own in the documents that it changes."""

    def __init__(self, orders):
        self.orders, self.confirmed, self.done = orders, [], threading.Event()

    def work(self, worker):
        dice, turn = random.Random(worker), 0
        while not self.done.is_set():
            turn += 1
            mark, numbers = f"{worker}.{turn}", dice.sample(range(ORDERS), 2)
            self.confirmed.append((mark, [self.update, self.transfer, self.renumber, self.audit][worker % 4](mark, numbers)))

    def update(self, mark, numbers):
        assert self.orders.update_one({"customer": "big", "_id": numbers[0]}, {"$push": {"marks": mark}}).modified_count == 1
        return numbers[:1]

    def renumber(self, mark, numbers):
        change = {"$push": {"marks": mark}, "$set": {"order": numbers[1]}}
        assert self.orders.find_one_and_update({"customer": "big", "_id": numbers[0]}, change)
        return numbers[:1]

    def transfer(self, mark, numbers):
        def move(session):
            for number, amount in zip(numbers, (-1, 1), strict=True):
                change = {"$push": {"marks": mark}, "$inc": {"balance": amount}}
                assert self.orders.update_one({"customer": "big", "_id": number}, change, session=session).modified_count == 1

        with self.orders.database.client.start_session() as session:
            session.with_transaction(move)
        return numbers

    def audit(self, _mark, _numbers):
        balances = [it["balance"] for it in self.orders.find({"customer": "big"}, {"balance": 1}, batch_size=50)]
        assert (len(balances), sum(balances)) == (ORDERS, ORDERS * BALANCE)
        return []

    def flows(self, workers):
        before = len(self.confirmed)
        eventually(lambda: len(self.confirmed) > before + 200 or any(it.done() for it in workers), "writes flow")


def test_no_write_is_lost_doubled_or_failed_across_a_refinement_a_split_a_move_and_killed_primaries(cluster, db):
    orders = indexed(shard(db.orders, OLD))
    give(orders, {"customer": MinKey()}, "g0")
    orders.insert_many({"_id": number, "customer": "big", "order": number, "balance": BALANCE, "marks": []} for number in range(ORDERS))
    orders.insert_many({"_id": -number, "customer": "small", "order": number} for number in range(1, 30_000))

    def insist(command):
        def succeeds():
            with contextlib.suppress(PyMongoError):
                return command() or True

        eventually(succeeds, "the command has succeeded")

    with cluster.router(1) as stale, ThreadPoolExecutor(9) as pool:
        history = History(stale[db.name].orders)
        workers = [pool.submit(history.work, worker) for worker in range(8)]
        try:
            history.flows(workers)
            primary, refining = cluster.primary("g0"), pool.submit(insist, lambda: refine(orders))
            with cluster.killed(primary):
                refining.result()
                history.flows(workers)
            db.client.admin.command("split", orders.full_name, middle={"customer": "big", "order": ORDERS // 2})
            primary, moving = cluster.primary("g0"), pool.submit(insist, lambda: give(orders, {"customer": "big", "order": ORDERS // 2}, "g1"))
            with cluster.killed(primary):
                moving.result()
                history.flows(workers)
        finally:
            history.done.set()
        for worker in workers:
            worker.result()
    found = list(orders.find({"customer": "big"}))
    assert set(locate(orders, ({name: it[name] for name in NEW} for it in found))) == {"g0", "g1"}
    assert Counter((mark, it["_id"]) for it in found for mark in it["marks"]) == Counter((mark, it) for mark, numbers in history.confirmed for it in numbers)
    assert orders.count_documents({}) == ORDERS + 29_999
    assert db.command("validate", "orders")["valid"]
