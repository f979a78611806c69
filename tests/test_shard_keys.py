"""Updates that change a document's shard key, and so may move it to another group."""

import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Binary, Int64, Timestamp
from harness import fails, ids, locate, shard
from pymongo import ReturnDocument, UpdateOne

pytestmark = pytest.mark.waybill_only

SITES = 20


@pytest.fixture
def pallets(db):
    return shard(db.pallets, {"site": "hashed"})


@pytest.fixture
def apart(pallets):
    """Sites that all belong to different groups."""
    return list(dict(zip(locate(pallets, ({"site": site} for site in range(200))), range(200))).values())


def homes(pallets, sites):
    """Where each pallet is found by a query that goes to one group."""
    return sorted((key, site) for site in sites for key in ids(pallets.find({"site": site})))


CHANGES = {
    "operator": lambda pallets, filter, site, **how: pallets.update_one(filter, {"$set": {"site": site}}, **how),
    "replacement": lambda pallets, filter, site, **how: pallets.replace_one(filter, {"site": site}, **how),
    "pipeline": lambda pallets, filter, site, **how: pallets.update_one(filter, [{"$set": {"site": site}}], **how),
    "many": lambda pallets, filter, site, **how: pallets.update_many(filter, {"$set": {"site": site}}, **how),
}


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_a_document_follows_its_key(client, pallets, apart, change):
    first, second, third, *_ = apart
    assert change(pallets, {"_id": 1, "site": second}, first, upsert=True).upserted_id == 1
    assert change(pallets, {"site": first}, second).modified_count == 1
    assert change(pallets, {"_id": 1}, third).modified_count == 1
    with client.start_session() as session:
        for ending in (session.abort_transaction, session.commit_transaction):
            session.start_transaction()
            assert change(pallets, {"site": third}, first, session=session).modified_count == 1
            assert list(pallets.find(session=session)) == [{"_id": 1, "site": first}]
            assert homes(pallets, apart) == [(1, third)]
            ending()
    assert homes(pallets, apart) == [(1, first)]
    assert pallets.count_documents({}) == 1


def test_find_and_modify_returns_either_version(pallets, apart):
    pallets.insert_one({"_id": 1, "site": apart[0]})
    assert pallets.find_one_and_update({"site": apart[0]}, {"$set": {"site": apart[1]}})["site"] == apart[0]
    after = pallets.find_one_and_update({}, {"$unset": {"site": 1}}, return_document=ReturnDocument.AFTER)
    assert after == pallets.find_one({"site": None}) == {"_id": 1}


def test_many_documents_move_once_each(client, pallets):
    pallets.insert_many({"_id": key, "site": key} for key in range(60))
    assert pallets.update_many({}, {"$inc": {"site": 1}}).modified_count == 60
    with client.start_session() as session, session.start_transaction():
        assert pallets.update_many({}, {"$inc": {"site": 1}}, session=session).modified_count == 60
    assert homes(pallets, range(70)) == [(key, key + 2) for key in range(60)]


def test_a_batch_finds_what_its_earlier_writes_moved(client, pallets):
    pallets.insert_one({"_id": 1, "site": 0})
    hops = [UpdateOne({"site": site}, {"$inc": {"site": 1}}) for site in range(SITES)]
    assert pallets.bulk_write(hops[:10]).modified_count == 10
    with client.start_session() as session, session.start_transaction():
        assert pallets.bulk_write(hops[10:], session=session).modified_count == 10
    assert homes(pallets, range(SITES + 1)) == [(1, SITES)]


def test_a_move_that_cannot_arrive_does_not_leave(pallets, apart):
    pallets.insert_many([{"_id": 1, "site": apart[0]}, {"_id": 1, "site": apart[1]}])
    with fails(11000):
        pallets.update_one({"site": apart[0]}, {"$set": {"site": apart[1]}})
    assert homes(pallets, apart) == sorted([(1, apart[0]), (1, apart[1])])


@pytest.mark.parametrize("keyed", [True, False])
def test_a_repeated_move_is_applied_once(cluster, db, pallets, apart, keyed):
    pallets.insert_many({"_id": key, "site": apart[0]} for key in range(3))
    query = {"site": apart[0]} if keyed else {"site": {"$ne": apart[1]}}
    identity = {"lsid": {"id": Binary.from_uuid(uuid.uuid4())}, "txnNumber": Int64(1)}
    replies = []
    for number in (0, 1, 0):
        with cluster.router(number) as router, router.start_session() as session:
            session._materialize()
            session._server_session.session_id = identity["lsid"]
            command = {"findAndModify": "pallets", "query": query, "update": {"$set": {"site": apart[1]}}, "new": True}
            replies.append(router[db.name].command({**command, "txnNumber": Int64(1)}, session=session)["value"])
    assert replies == [pallets.find_one({"site": apart[1]})] * 3
    assert pallets.count_documents({"site": apart[0]}) == 2


def test_moving_documents_are_each_in_one_place_through_a_failover(cluster, pallets):
    pallets.insert_many({"_id": key, "site": key, "moves": 0} for key in range(SITES))
    done, moves = threading.Event(), []

    def move():
        while not done.is_set():
            filter = {random.choice(["_id", "site"]): random.randrange(SITES)}
            change = {"$set": {"site": random.randrange(SITES)}, "$inc": {"moves": 1}}
            moves.append(pallets.update_one(filter, change).modified_count)

    def watch(count):
        while len(moves) < count:
            assert sorted(ids(pallets.find())) == list(range(SITES))
            assert all(mover.is_alive() for mover in movers)

    movers = [threading.Thread(target=move) for _ in range(4)]
    for mover in movers:
        mover.start()
    try:
        watch(150)
        with cluster.killed(cluster.primary("g1")):
            watch(len(moves) + 150)
    finally:
        done.set()
        for mover in movers:
            mover.join()
    assert [key for key, _ in homes(pallets, range(SITES))] == list(range(SITES))
    assert sum(pallet["moves"] for pallet in pallets.find()) == sum(moves)


def test_keys_change_and_joins_hold_while_ranges_move(client, db):
    pallets, sites = shard(db.pallets, {"site": 1}), db.sites
    pallets.insert_many({"_id": key, "site": key} for key in range(SITES))
    sites.insert_many({"_id": site} for site in range(SITES))
    client.admin.command("split", pallets.full_name, middle={"site": SITES // 2})

    def move_ranges():
        for turn in range(6):
            client.admin.command("moveChunk", pallets.full_name, find={"site": turn % 2 * SITES}, to=f"g{turn % 5}")

    join = [{"$lookup": {"from": "pallets", "localField": "_id", "foreignField": "site", "as": "pallets"}}]
    with ThreadPoolExecutor() as pool:
        moving = pool.submit(move_ranges)
        while not moving.done():
            change = {"$set": {"site": random.randrange(SITES)}}
            assert pallets.update_one({"_id": random.randrange(SITES)}, change).matched_count == 1
            assert (
                pallets.update_many({}, [{"$set": {"site": {"$mod": [{"$add": ["$site", 7]}, SITES]}}}]).modified_count
                == SITES
            )
            assert sorted(key for site in sites.aggregate(join) for key in ids(site["pallets"])) == list(range(SITES))
        moving.result()
    assert [key for key, _ in homes(pallets, range(SITES))] == list(range(SITES))


def test_writes_to_many_reach_every_document_while_keys_change(pallets):
    count = 3000
    pallets.insert_many({"_id": key, "site": key % SITES, "n": 0} for key in range(count))
    done = threading.Event()

    def move():
        while not done.is_set():
            pallets.update_one({"_id": random.randrange(count)}, {"$set": {"site": random.randrange(SITES)}})

    with ThreadPoolExecutor(8) as pool:
        movers = [pool.submit(move) for _ in range(8)]
        try:
            for turn in range(1, 6):
                assert pallets.update_many({}, {"$inc": {"n": 1}}).modified_count == count
                assert pallets.count_documents({"n": turn}) == count
            assert pallets.delete_many({}).deleted_count == count
            assert pallets.count_documents({}) == 0
        finally:
            done.set()
        for mover in movers:
            mover.result()


def test_an_empty_timestamp_is_no_shard_key_to_insert(db):
    with fails(2):
        shard(db.events, {"at": "hashed"}).insert_one({"at": Timestamp(0, 0)})


def test_long_shard_keys_and_their_twins_move_with_their_ranges(db):
    things = shard(db.things, {"key": 1})
    documents = [{"_id": number % 2, "key": first + "x" * 20_000 + str(number)} for first in "az" for number in range(4)]
    assert db.command("insert", "things", documents=documents, allowTwins=True)["n"] == 8
    assert db.command("insert", "things", documents=documents, allowTwins=True, ordered=False)["n"] == 0
    db.client.admin.command("split", things.full_name, middle={"key": "a" + "x" * 2000 + "y"})
    for low, high in [("g0", "g1"), ("g1", "g0"), ("g0", "g0")]:
        for key, group in [("a", low), ("z", high)]:
            db.client.admin.command("moveChunk", things.full_name, find={"key": key}, to=group)
        assert list(things.find(sort=[("key", 1)])) == documents
    assert all(things.delete_one(document).deleted_count == 1 for document in documents)
    assert things.count_documents({}) == 0
