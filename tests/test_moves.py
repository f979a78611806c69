"""Moving ranges that hold data, while they are read and written and while processes die."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from bson import Int64, MaxKey, MinKey
from harness import TRANSIENT, Cluster, eventually, fails, ids, locate, shard
from pymongo import MongoClient
from pymongo.errors import PyMongoError
from raw import Connection, new_session

from drills.chaos.schema import count_entries

pytestmark = pytest.mark.waybill_only

SITES = 20
UPPER = {"min": {"site": SITES // 2}, "max": {"site": MaxKey()}}
STEPS = ["holdMoveBegun", "holdMoveCopying", "holdMovePaused", "holdMoveHandedOver", "holdMoveRecorded"]


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=3, settings={"election_timeout_ms": 400}) as running:
        running.router(0).admin.command("balancerStop")
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with MongoClient(cluster.uri) as connected:
        yield connected


@pytest.fixture
def stock(db):
    """3,000 documents, all in g0."""
    stock = shard(db.stock, {"site": 1})
    move(stock, "g0", min={"site": MinKey()})
    stock.create_index([("site", 1), ("serial", 1)], unique=True)
    stock.create_index("n")
    stock.insert_many({"_id": key, "site": key % SITES, "serial": key, "n": 0, "pad": "x" * 400} for key in range(3000))
    return stock


def move(collection, to, client=None, **bounds):
    (client or collection.database.client).admin.command("moveRange", collection.full_name, toShard=to, **(bounds or UPPER))


def stored(collection):
    """How many documents each group holds, seen or not, once orphans have been deleted."""

    def ask():
        groups = collection.database.client.admin.command("balancerCollectionStatus", collection.full_name)["groups"]
        return all(group["settled"] for group in groups) and groups

    return {group["group"]: group["documents"] for group in eventually(ask, "the orphans have gone")}


def fail_point(router, name, mode):
    return router.admin.command("configureFailPoint", name, mode=mode)["count"]


@contextlib.contextmanager
def held_move(cluster, collection, step, to="g1"):
    """A move through router 0, stopped at a step. Gives its future."""
    with cluster.router(0, retryWrites=False) as router, ThreadPoolExecutor(1) as pool:
        fail_point(router, step, "alwaysOn")
        moving = pool.submit(move, collection, to, router)
        try:
            eventually(lambda: fail_point(router, step, "alwaysOn"), f"the move reaches {step}")
            yield moving
        finally:
            eventually(lambda: cluster.process("router-0")["state"] == "up", "the router is back")
            with cluster.router(0) as fresh:
                fail_point(fresh, step, "off")


@contextlib.contextmanager
def traffic(collection):
    """Increments, transfers and snapshot reads, with a driver's defaults. Any error fails the test."""
    stop, client = threading.Event(), collection.database.client
    key = lambda number: {"_id": number % 60, "site": number % 60 % SITES}

    def repeat(action):
        done = 0
        while not stop.is_set() or not done:
            action(done)
            done += 1
        return done

    def transfer(number):
        def body(session):
            collection.update_one(key(number), {"$inc": {"balance": -1}}, session=session)
            collection.update_one(key(number + 7), {"$inc": {"balance": 1}}, session=session)

        with client.start_session() as session:
            session.with_transaction(body)

    def audit(_):
        found = list(collection.find({}, {"balance": 1}, batch_size=500))
        assert sorted(ids(found)) == list(range(3000))
        assert sum(document.get("balance", 0) for document in found) == 0

    with ThreadPoolExecutor(5) as pool:
        keyed = pool.submit(repeat, lambda number: collection.update_one(key(number), {"$inc": {"n": 1}}))
        keyless = pool.submit(repeat, lambda number: collection.update_one({"_id": number % 60}, {"$inc": {"n": 1}}))
        others = [pool.submit(repeat, action) for action in (transfer, transfer, audit)]
        try:
            yield
        finally:
            stop.set()
        assert all(other.result() for other in others)
        increments = keyed.result() + keyless.result()
    assert sum(found["n"] for found in collection.find({"n": {"$gt": 0}}).hint("n_1")) == increments
    audit(0)


def test_a_range_goes_back_and_forth_under_traffic(stock):
    with traffic(stock):
        for group in ["g1", "g2", "g0", "g1"]:
            move(stock, group)
            assert locate(stock, [{"site": 0}, {"site": SITES - 1}]) == ["g0", group]
    assert stored(stock) == {"g0": 1500, "g1": 1500}
    with fails(11000):
        stock.insert_one({"site": 15, "serial": 15})


def test_the_chaos_drills_count_of_entries_sees_orphans(cluster, stock):
    move(stock, "g1", min={"site": SITES - 1}, max={"site": MaxKey()})
    assert stored(stock) == {"g0": 2850, "g1": 150}
    with ThreadPoolExecutor(1) as pool, cluster.router(0) as router:
        fail_point(router, "holdMovePaused", "alwaysOn")
        moving = pool.submit(move, stock, "g1", router, min={"site": SITES - 2}, max={"site": SITES - 1})
        try:
            eventually(lambda: count_entries(stock, [("n", 1)])["g1"] == [300, 150], "the unseen copies are counted")
        finally:
            fail_point(router, "holdMovePaused", "off")
        moving.result()
    assert stored(stock) == {"g0": 2700, "g1": 300}
    assert count_entries(stock, [("n", 1)]) == {"g0": [2700, 2700], "g1": [300, 300]}


@pytest.mark.parametrize("victim", ["g0", "g1", "catalog", "router-0"])
def test_a_move_survives_a_death_at_every_step(cluster, stock, victim):
    # The clients' own router stays up: a cursor would die with it.
    with cluster.router(1) as router, traffic(router[stock.database.name].stock):
        for step in STEPS:
            with held_move(cluster, stock, step) as moving:
                name = victim if victim == "router-0" else cluster.primary(victim)
                with cluster.killed(name):
                    pass
            if victim == "router-0":
                assert isinstance(moving.exception(), PyMongoError)
                move(stock, "g1")
            else:
                moving.result()
            assert locate(stock, [UPPER["min"]]) == ["g1"]
            assert stock.count_documents({}) == 3000
            move(stock, "g0")
    move(stock, "g1")
    assert stored(stock) == pytest.approx({"g0": 1500, "g1": 1500}, abs=20)


def test_a_move_whose_router_died_is_finished_unasked(cluster, stock):
    with held_move(cluster, stock, "holdMovePaused"), cluster.killed("router-0"):
        pass
    with cluster.router(1) as router:
        eventually(lambda: not router.admin.command("balancerStatus")["moves"], "the move has ended")
        assert stored(router[stock.database.name].stock) == {"g0": 1500, "g1": 1500}


def test_a_move_goes_on_from_where_it_was_after_its_donor_dies(cluster, client, stock):
    def copied():
        return [shown["bytesCopied"] for shown in client.admin.command("balancerStatus")["moves"]]

    with held_move(cluster, stock, "holdMovePaused") as moving, cluster.router(0) as router:
        (whole,) = copied()
        stock.delete_many({"site": 15})
        stock.update_many({"site": 16}, {"$set": {"n": 1}})
        for each in map(cluster.router, (0, 1)):
            fail_point(each, "holdMoveCopying", "alwaysOn")
        try:
            with cluster.killed(cluster.primary("g0")):
                fail_point(router, "holdMovePaused", "off")
                # Each leg sends the sessions afresh, so a few of its parcels count as part of the first pass.
                eventually(lambda: fail_point(router, "holdMoveCopying", "alwaysOn") or moving.done(), "it resumes")
                assert all(now >= whole * 0.85 for now in copied())
        finally:
            for each in map(cluster.router, (0, 1)):
                fail_point(each, "holdMoveCopying", "off")
    moving.result()
    assert stored(stock) == {"g0": 1500, "g1": 1350}
    assert stock.count_documents({"n": 1}) == 150


def test_ranges_of_one_collection_move_at_once_and_outlast_other_changes(cluster, client, db, stock):
    with held_move(cluster, stock, "holdMoveCopying") as moving, cluster.router(1) as other:
        (before,) = client.admin.command("balancerStatus")["moves"]
        with pymongo.timeout(10):
            move(stock, "g1", other, min={"site": 0}, max={"site": 3})
            move(stock, "g2", other, min={"site": 3}, max={"site": 6})
            db.command("collMod", "stock", validationLevel="moderate")
        (after,) = client.admin.command("balancerStatus")["moves"]
        assert after["bytesCopied"] == before["bytesCopied"] > 0
    moving.result()
    assert stored(stock) == {"g0": 600, "g1": 1950, "g2": 450}


def test_cursors_and_snapshot_sessions_keep_their_time(client, stock):
    cursors = [stock.find(batch_size=10), stock.find(sort=[("n", 1)], batch_size=10)]
    firsts = [[next(cursor)] for cursor in cursors]
    with client.start_session(snapshot=True) as then:
        assert stock.count_documents({}, session=then) == 3000
        for group in ["g1", "g2", "g0", "g1"]:
            move(stock, group)
            stock.update_many({}, {"$inc": {"n": 1}})
            stock.delete_one({"site": 15})
        stored(stock)
        assert stock.count_documents({"n": 0}, session=then) == 3000
        assert stock.find_one({"_id": 15, "site": 15}, session=then)["n"] == 0
    for first, cursor in zip(firsts, cursors):
        found = first + list(cursor)
        assert sorted(ids(found)) == list(range(3000)) and not any(document["n"] for document in found)
    assert stock.count_documents({"n": 4}) == 2996


def test_a_retry_meets_its_receipt_in_the_new_group(cluster, stock):
    def increment(query):
        command = {"findAndModify": "stock", "query": query, "update": {"$inc": {"n": 1}}, "new": True}
        return {**command, "lsid": new_session(), "txnNumber": Int64(1)}

    early, late = ([increment({"_id": key, "site": 15}), increment({"_id": key + 1})] for key in (15, 35))
    with Connection(cluster.ports[1]) as connection:
        send = lambda commands: [connection.command(stock.database.name, one)["value"]["n"] for one in commands]
        assert send(early) == [1, 1]
        with held_move(cluster, stock, "holdMovePaused") as moving:
            assert send(late) == [1, 1]
        moving.result()
        move(stock, "g2", min={"site": MinKey()})
        assert send(early + late) == [1] * 4
    assert stock.count_documents({"n": {"$gt": 1}}) == 0


def test_transactions_that_span_a_move(client, stock):
    with client.start_session() as inside, client.start_session() as outside, client.start_session() as reader:
        for session in (inside, outside, reader):
            session.start_transaction()
        stock.update_one({"_id": 15, "site": 15}, {"$inc": {"n": 1}}, session=inside)
        stock.update_one({"_id": 1, "site": 1}, {"$inc": {"n": 1}}, session=outside)
        assert stock.count_documents({"n": 0}, session=reader) == 3000
        move(stock, "g1")
        stock.update_one({"_id": 16, "site": 16}, {"$inc": {"n": 1}})
        outside.commit_transaction()
        assert stock.count_documents({"n": 0}, session=reader) == 3000
        with fails(251, TRANSIENT):
            inside.commit_transaction()
    assert sorted(ids(stock.find({"n": 1}))) == [1, 16]


def test_update_many_follows_its_documents(stock):
    with ThreadPoolExecutor(1) as pool:
        moves = pool.submit(lambda: [move(stock, group) for group in ["g1", "g2", "g0", "g1"]])
        rounds = 0
        while not moves.done():
            assert stock.update_many({}, {"$inc": {"n": 1}}).modified_count == 3000
            rounds += 1
        moves.result()
    assert stock.distinct("n") == [rounds]


def test_an_index_can_be_built_during_a_move(cluster, stock):
    with held_move(cluster, stock, "holdMoveCopying") as moving:
        stock.create_index([("site", 1), ("_id", 1)], unique=True, name="late")
    moving.result()
    assert len(list(stock.find({"site": {"$gte": 0}}).hint("late"))) == 3000
    assert stored(stock) == {"g0": 1500, "g1": 1500}


def test_a_validator_and_expiry_travel_with_a_range_and_a_rename_outlasts_its_move(cluster, db, stock):
    db.command("collMod", "stock", validator={"n": {"$gte": 0}})
    stock.update_one({"_id": 15, "site": 15}, {"$set": {"n": -1}}, bypass_document_validation=True)
    stock.create_index("until", expireAfterSeconds=0)
    move(stock, "g1")
    with fails(121):
        stock.insert_one({"site": 15, "n": -1})
    with held_move(cluster, stock, "holdMoveCopying", to="g2"):
        stock.update_many({"_id": {"$gte": 2000}}, {"$currentDate": {"until": True}})
        eventually(lambda: stock.count_documents({}) == 2000, "documents expire in the middle of a move")
        assert db.command("collStats", "stock")["count"] == 2000
        stock.rename("renamed")
    move(db.renamed, "g2")
    found = db.validate_collection("renamed")
    assert (found["nrecords"], found["nNonCompliantDocuments"], found["valid"]) == (2000, 1, True)
    assert {group: count for group, count in stored(db.renamed).items() if count} == {"g0": 1000, "g2": 1000}
    assert db.list_collection_names() == ["renamed"]


def test_a_move_shows_its_progress_and_can_be_aborted(cluster, client, stock):
    with held_move(cluster, stock, "holdMoveCopying") as moving:
        (shown,) = client.admin.command("balancerStatus")["moves"]
        assert (shown["ns"], shown["from"], shown["to"], shown["phase"]) == (stock.full_name, "g0", "g1", "copying")
        assert 0 < shown["fraction"] < 1 and shown["secondsLeft"] > 0
        assert client.admin.command("abortMove", stock.full_name)["aborted"]
    with fails(11601):
        moving.result()
    assert stored(stock) == {"g0": 3000}


def test_a_move_that_joins_two_documents_with_one_id_keeps_both(stock):
    move(stock, "g1", min={"site": 100})
    stock.insert_one({"_id": 15, "site": 100})
    move(stock, "g1", min={"site": 10}, max={"site": 100})
    assert sorted(found["site"] for found in stock.find({"_id": 15})) == [15, 100]
    assert stored(stock) == {"g0": 1500, "g1": 1501}


def test_a_collection_that_holds_data_can_be_sharded(client, db):
    db.stock.create_index("n")
    db.stock.insert_many({"_id": key, "site": key % SITES, "n": 0} for key in range(3000))
    db.stock.update_one({"_id": 1}, {"$set": {"tags": ["an array"]}})
    with fails(61):
        shard(db.stock, {"tags": 1})
    with traffic(db.stock):
        shard(db.stock, {"_id": "hashed"})
    assert stored(db.stock) == pytest.approx({"g0": 1000, "g1": 1000, "g2": 1000}, rel=0.1)


def test_splits_and_what_the_config_database_shows(client, stock):
    client.admin.command("split", stock.full_name, find={"site": 3})
    client.admin.command("split", stock.full_name, bounds=[{"site": MinKey()}, {"site": 10}])
    client.admin.command("moveChunk", stock.full_name, find={"site": 7}, to="g2", _waitForDelete=True)
    move(stock, "g1", max={"site": 2})
    uuid = client.config.collections.find_one(stock.full_name)["uuid"]
    chunks = [(one["min"]["site"], one["shard"]) for one in client.config.chunks.find({"uuid": uuid}, sort=[("min", 1)])]
    assert chunks == [(MinKey(), "g1"), (2, "g0"), (5, "g2"), (10, "g0")]
    recent = client.config.changelog.find({"ns": stock.full_name, "what": "moveChunk.from"}, sort=[("time", 1)])
    assert [change["details"]["from"] for change in recent][-2:] == ["g0", "g0"]
    with fails(70):
        move(stock, "g9")


def test_a_collections_entry_always_has_room_for_a_move(client, db):
    with fails(10334):
        db.create_collection("wordy", validator={"a": {"$ne": "x" * ((16 << 20) - 400)}})
    keyed = shard(db.keyed, {"k": 1})
    with fails(2, mentioning="bound"):
        client.admin.command("split", keyed.full_name, middle={"k": "x" * 3_000_000})


def test_a_large_collections_figures_count_a_moving_range_once(cluster, db):
    stock = shard(db.stock, {"site": 1})
    move(stock, "g0", min={"site": MinKey()})
    stock.insert_many({"_id": key, "site": SITES * (key < 2000)} for key in range(100_100))
    with cluster.router(1) as other:
        for step, to in zip(STEPS[1:], ["g1", "g2", "g0", "g1"], strict=True):
            with held_move(cluster, stock, step, to):
                figures = other[db.name].command("collStats", "stock")
            assert (figures["count"], figures["size"]) == (100_100, 100_100 * 24), step
            assert other[db.name].command("dbStats")["objects"] == 100_100, step
