"""Pipelines, whose answers must not depend on how many groups hold the documents."""

import pytest
from bson import Decimal128
from harness import fails, ids


@pytest.fixture
def invoices(collection):
    collection.insert_many(
        {"_id": key, "customer": f"c{key % 3}", "lines": [{"cents": key}, {"cents": 100}], "fee": Decimal128("0.10")}
        for key in range(300)
    )
    return collection


def test_a_report(invoices):
    pipeline = [
        {"$match": {"_id": {"$lt": 30}}},
        {"$unwind": "$lines"},
        {"$group": {"_id": "$customer", "cents": {"$sum": "$lines.cents"}, "lines": {"$sum": 1}}},
        {"$sort": {"cents": -1}},
        {"$limit": 2},
        {"$project": {"_id": 0, "customer": "$_id", "mean": {"$divide": ["$cents", "$lines"]}}},
    ]
    assert list(invoices.aggregate(pipeline)) == [{"customer": "c2", "mean": 57.75}, {"customer": "c1", "mean": 57.25}]


def test_accumulators(invoices):
    group = {
        "_id": None,
        "first": {"$first": "$_id"},
        "low": {"$min": "$_id"},
        "mean": {"$avg": "$_id"},
        "fees": {"$sum": "$fee"},
        "customers": {"$addToSet": "$customer"},
    }
    [found] = invoices.aggregate([{"$sort": {"_id": -1}}, {"$group": group}])
    assert sorted(found.pop("customers")) == ["c0", "c1", "c2"]
    assert found == {"_id": None, "first": 299, "low": 0, "mean": 149.5, "fees": Decimal128("30.00")}


def test_results_come_in_batches(invoices):
    pipeline = [{"$unwind": "$lines"}, {"$sort": {"_id": 1}}, {"$skip": 100}]
    assert ids(invoices.aggregate(pipeline, batchSize=17)) == sorted(2 * list(range(50, 300)))


def test_counting(invoices):
    assert list(invoices.aggregate([{"$match": {"customer": "c1"}}, {"$count": "n"}])) == [{"n": 100}]
    assert list(invoices.aggregate([{"$match": {"customer": "nobody"}}, {"$count": "n"}])) == []
    assert invoices.count_documents({}, skip=290, limit=20) == 10


def test_a_pipeline_in_a_transaction_sees_its_writes(client, invoices):
    with client.start_session() as session, session.start_transaction():
        invoices.delete_many({"_id": {"$lt": 10}}, session=session)
        assert invoices.count_documents({}, session=session) == 290
        assert invoices.count_documents({}) == 300


def test_an_unknown_stage_is_named(invoices):
    with fails(40324, mentioning="$frobnicate"):
        invoices.aggregate([{"$frobnicate": {}}])


@pytest.mark.waybill_only
def test_explain_shows_which_stages_run_in_the_groups(db, invoices):
    near = [{"$match": {"customer": "c1"}}, {"$unwind": "$lines"}, {"$group": {"_id": "$lines.cents"}}]
    far = [{"$sort": {"_id": 1}}]
    explained = db.command("aggregate", invoices.name, pipeline=near + far, explain=True)
    assert explained["splitPipeline"] == {"shardsPart": near, "mergerPart": far}


def test_distinct_takes_no_padded_name_for_a_position(db):
    db.totals.insert_one({"years": [{"+1": 5}, {"+1": 7}]})
    assert [db.totals.distinct(f"years.{name}") for name in ("01", "+1", "1")] == [[], [5, 7], [{"+1": 7}]]


def test_a_group_ranks_by_a_path_through_an_array_as_a_sort_does(collection):
    lines = [[{"kg": 1, "price": 9}, {"kg": 2, "price": 0}], [{"kg": 1, "price": 5}], [{"price": 1}, {"kg": 7, "price": 1}]]
    collection.insert_many({"_id": id, "lines": it} for id, it in enumerate(lines))
    for second, due in [("_id", [2, 0, 1]), ("lines.price", [2, 1, 0])]:
        best = {"$topN": {"n": 3, "sortBy": {"lines.kg": 1, second: 1}, "output": "$_id"}}
        assert collection.aggregate([{"$group": {"_id": None, "ids": best}}]).next()["ids"] == due


def test_a_group_takes_no_number_in_its_order_for_a_position(db):
    db.stops.insert_many({"_id": id, "at": at} for id, at in enumerate([{"0": -9}, [3, 0], [1, 9], [2, -5]]))
    best = {"$topN": {"n": 4, "sortBy": {"at.0": 1, "_id": 1}, "output": "$_id"}}
    assert db.stops.aggregate([{"$group": {"_id": None, "ids": best}}]).next()["ids"] == [1, 2, 3, 0]


def test_a_write_waits_for_its_transactions_cursor_no_longer_than_that_may_run(client, db):
    db.pallets.insert_one({"_id": 1})
    multiply = [{"$set": {"n": {"$range": [0, 10_000]}}}, {"$unwind": "$n"}]
    with client.start_session() as session:
        session.start_transaction()
        endless = db.pallets.aggregate([{"$limit": 1}, *multiply * 3, {"$sortByCount": "$n"}], session=session, batchSize=0, maxTimeMS=3000)
        db.command("update", "pallets", updates=[{"q": {"_id": 1}, "u": {"$set": {"seen": True}}}], maxTimeMS=30_000, session=session)
        with fails(50):
            next(endless)
