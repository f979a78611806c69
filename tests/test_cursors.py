"""Cursors: batches, order across groups, one snapshot from first batch to last, and their end."""

import random
import time

import pytest
from harness import eventually, fails, ids
from pymongo import CursorType


@pytest.fixture
def numbers(collection):
    ranks = random.Random(1).sample(range(1000), 1000)
    collection.insert_many({"_id": key, "rank": rank} for key, rank in enumerate(ranks))
    return collection


def test_every_document_comes_once_and_in_order(numbers):
    assert sorted(ids(numbers.find(batch_size=7))) == list(range(1000))
    assert ids(numbers.find(sort=[("_id", -1)], batch_size=33)) == list(range(999, -1, -1))
    window = numbers.find(sort=[("rank", 1)], skip=150, limit=300, batch_size=64)
    assert [found["rank"] for found in window] == list(range(150, 450))


def test_batch_sizes(client, numbers):
    with client.start_session() as session:

        def run(*command, **options):
            return numbers.database.command(*command, session=session, **options)["cursor"]

        assert len(run("find", numbers.name)["firstBatch"]) == 101
        single = run("find", numbers.name, batchSize=5, singleBatch=True)
        assert (len(single["firstBatch"]), single["id"]) == (5, 0)
        assert run("find", numbers.name, limit=5)["id"] == 0
        cursor = run("find", numbers.name, batchSize=0)
        assert (cursor["firstBatch"], cursor["ns"]) == ([], numbers.full_name)


@pytest.mark.waybill_only
def test_a_cursor_reads_one_snapshot(numbers):
    cursor = numbers.find(batch_size=10)
    first = next(cursor)
    numbers.update_many({}, {"$set": {"rank": -1}})
    numbers.delete_many({"_id": {"$gte": 500}})
    numbers.insert_one({"_id": 5000, "rank": -1})
    assert sorted(found["rank"] for found in [first, *cursor]) == list(range(1000))


def test_a_killed_cursor_is_gone(cluster, numbers):
    with cluster.router(0) as client, client.start_session() as session:
        db = client[numbers.database.name]
        cursor_id = db.command("find", numbers.name, batchSize=2, session=session)["cursor"]["id"]
        more = db.command("getMore", cursor_id, collection=numbers.name, batchSize=3, session=session)
        assert len(more["cursor"]["nextBatch"]) == 3
        killed = db.command("killCursors", numbers.name, cursors=[cursor_id], session=session)
        assert killed["cursorsKilled"] == [cursor_id]
        with fails(43):
            db.command("getMore", cursor_id, collection=numbers.name, session=session)


def test_a_cursor_belongs_to_its_session(cluster, numbers):
    with cluster.router(0) as client, client.start_session() as owner, client.start_session() as stranger:
        db = client[numbers.database.name]
        cursor_id = db.command("find", numbers.name, batchSize=2, session=owner)["cursor"]["id"]
        with fails(50738):
            db.command("getMore", cursor_id, collection=numbers.name, session=stranger)
        assert db.command("getMore", cursor_id, collection=numbers.name, session=owner)["cursor"]["nextBatch"]


@pytest.mark.waybill_only
def test_an_exhaust_cursor_is_sent_unasked_and_no_faster_than_it_is_read(cluster, db):
    db.large.insert_many({"_id": key, "pad": bytes(1 << 18)} for key in range(200))
    with cluster.router(0) as client:
        sent = lambda: client.admin.command("serverStatus")["network"]["bytesOut"]
        before, cursor = sent(), client[db.name].large.find(cursor_type=CursorType.EXHAUST, batch_size=1, sort=[("_id", 1)])
        assert [next(cursor)["_id"] for _ in range(2)] == [0, 1]
        eventually(lambda: sent() - before > 3 << 18, "a third batch is sent")
        time.sleep(0.5)
        assert sent() - before < 100 << 18
        assert [document["_id"] for document in cursor] == list(range(2, 200))


def test_an_error_far_into_a_transactions_cursor_is_the_cursors_own(client, db):
    db.things.insert_many({"_id": number} for number in range(5000))
    share = {"share": {"$divide": [1, {"$subtract": [4000, "$_id"]}]}}
    with client.start_session() as session:
        session.start_transaction()
        cursor = db.things.find({}, share, batch_size=2, session=session)
        assert db.things.update_one({"_id": cursor.next()["_id"]}, {"$set": {"seen": True}}, session=session).modified_count == 1
        with pytest.raises(Exception, match="by zero"):
            list(cursor)
