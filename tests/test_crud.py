"""Inserts, queries, updates and deletes, with MongoDB's answers."""

import datetime
import re
from decimal import Decimal

import pytest
from bson import Binary, Decimal128, Int64, MaxKey, MinKey, ObjectId, Regex, Timestamp
from harness import eventually, fails, ids
from pymongo import DeleteMany, DeleteOne, InsertOne, ReplaceOne, ReturnDocument, UpdateMany, UpdateOne, WriteConcern
from pymongo.errors import BulkWriteError, ClientBulkWriteException, DuplicateKeyError

SHIPMENTS = [
    {"_id": 1, "to": "oslo", "kg": 10, "tags": ["cold", "fragile"], "legs": [{"port": "riga", "days": 2}]},
    {
        "_id": 2,
        "to": "riga",
        "kg": 2.5,
        "tags": ["cold"],
        "legs": [{"port": "oslo", "days": 9}, {"port": "riga", "days": 1}],
    },
    {"_id": 3, "to": "oslo", "kg": Int64(40), "tags": []},
    {"_id": 4, "to": None, "kg": Decimal128("10.0")},
    {"_id": 5, "kg": "unknown"},
]


@pytest.fixture
def shipments(collection):
    collection.insert_many(SHIPMENTS)
    return collection


def test_every_type_comes_back_as_it_went_in(collection):
    document = {
        "_id": ObjectId(),
        "z": [1, Int64(2), 3.5, Decimal128(Decimal("19.99")), None, True, "héllo"],
        "a": {"when": datetime.datetime(2027, 1, 4, 9, 30), "time": Timestamp(7, 1), "raw": Binary(b"\0\1", 128)},
        "m": [MinKey(), MaxKey(), Regex("^a", "i")],
    }
    collection.insert_one(document)
    found = collection.find_one({"_id": document["_id"]})
    assert found == document
    assert list(found) == list(document)
    assert type(found["z"][1]) is Int64


def test_the_server_gives_an_id_and_puts_it_first(collection):
    collection.database.command("insert", collection.name, documents=[{"n": 1}, {"n": 2, "_id": "late"}])
    assert [list(found) for found in collection.find()] == [["_id", "n"]] * 2
    assert isinstance(collection.find_one({"n": 1})["_id"], ObjectId)


def test_queries(shipments):
    for query, wanted in [
        ({"to": "oslo"}, [1, 3]),
        ({"_id": {"$in": [2, 4, 99]}}, [2, 4]),
        ({"_id": 1.0}, [1]),
        ({"_id": {"$gt": 3}}, [4, 5]),
        ({"kg": 10}, [1, 4]),
        ({"kg": {"$gte": 10}}, [1, 3, 4]),
        ({"to": None}, [4, 5]),
        ({"to": {"$exists": False}}, [5]),
        ({"to": {"$ne": "oslo"}}, [2, 4, 5]),
        ({"to": re.compile("^R", re.IGNORECASE)}, [2]),
        ({"tags": "cold"}, [1, 2]),
        ({"tags": {"$all": ["cold", "fragile"]}}, [1]),
        ({"tags": {"$size": 0}}, [3]),
        ({"legs.port": "riga", "legs.days": {"$gt": 1}}, [1, 2]),
        ({"legs": {"$elemMatch": {"port": "riga", "days": {"$gt": 1}}}}, [1]),
        ({"$or": [{"_id": 5}, {"kg": {"$lt": 3}}]}, [2, 5]),
        ({"kg": {"$type": "string"}}, [5]),
        ({"$expr": {"$eq": ["$_id", 3]}}, [3]),
    ]:
        assert sorted(ids(shipments.find(query))) == wanted, query


def test_sort_skip_limit_and_projection(shipments):
    assert ids(shipments.find(sort=[("kg", -1), ("_id", 1)])) == [5, 3, 1, 4, 2]
    assert ids(shipments.find(sort=[("_id", -1)], skip=1, limit=2)) == [4, 3]
    by_hidden_field = shipments.find({"_id": {"$lte": 3}}, {"to": 1, "_id": 0}, sort=[("kg", 1)])
    assert list(by_hidden_field) == [{"to": "riga"}, {"to": "oslo"}, {"to": "oslo"}]
    assert shipments.find_one(2, {"legs": 0, "tags": 0}) == {"_id": 2, "to": "riga", "kg": 2.5}
    assert shipments.find_one(2, {"legs.days": 1}) == {"_id": 2, "legs": [{"days": 9}, {"days": 1}]}


def test_count_and_distinct(shipments):
    assert shipments.estimated_document_count() == 5
    assert shipments.count_documents({"to": "oslo"}) == 2
    assert shipments.database.command("count", shipments.name, query={"_id": {"$gt": 1}}, skip=1, limit=2)["n"] == 2
    assert sorted(shipments.distinct("tags")) == ["cold", "fragile"]
    assert sorted(shipments.distinct("legs.days", {"_id": 2})) == [1, 9]
    assert len(shipments.distinct("kg")) == 4


def test_a_missing_collection_is_empty(db):
    assert list(db.nothing.find()) == list(db.nothing.aggregate([])) == db.nothing.distinct("a") == []
    assert db.nothing.estimated_document_count() == 0
    assert db.nothing.update_one({}, {"$set": {"a": 1}}).matched_count == 0
    assert db.nothing.delete_many({}).deleted_count == 0
    assert db.nothing.find_one_and_delete({}) is None
    assert db.list_collection_names() == []


def test_update_operators(collection):
    collection.insert_one({"_id": 1, "n": 1, "low": 5, "old": "x", "gone": 0, "list": [1, 2], "set": ["a"]})
    change = {
        "$inc": {"n": 2},
        "$min": {"low": 3},
        "$rename": {"old": "new"},
        "$unset": {"gone": ""},
        "$push": {"list": {"$each": [3, 4], "$slice": -3}},
        "$addToSet": {"set": {"$each": ["a", "b"]}},
        "$set": {"deep.er": True},
    }
    result = collection.update_one({"_id": 1}, change)
    assert (result.matched_count, result.modified_count) == (1, 1)
    wanted = {"_id": 1, "n": 3, "low": 3, "new": "x", "list": [2, 3, 4], "set": ["a", "b"], "deep": {"er": True}}
    assert collection.find_one() == wanted
    result = collection.update_one({"_id": 1}, {"$set": {"n": 3}})
    assert (result.matched_count, result.modified_count) == (1, 0)


def test_positional_and_pipeline_updates(shipments):
    shipments.update_one({"_id": 2, "legs.port": "riga"}, {"$inc": {"legs.$.days": 1}})
    shipments.update_one({"_id": 2}, {"$set": {"legs.$[long].days": 5}}, array_filters=[{"long.days": {"$gt": 5}}])
    shipments.update_one({"_id": 2}, [{"$set": {"total": {"$sum": "$legs.days"}}}])
    assert shipments.find_one(2)["total"] == 7
    priced = {"$setField": {"field": {"$literal": "$usd"}, "value": 9, "input": "$$ROOT"}}
    shipments.update_one({"_id": 2}, [{"$replaceWith": priced}])
    assert shipments.find_one(2)["$usd"] == 9


def test_one_means_one_and_many_means_all(collection):
    collection.insert_many({"_id": key, "n": 0} for key in range(300))
    assert collection.update_one({"n": 0}, {"$inc": {"n": 1}}).modified_count == 1
    assert collection.update_many({}, {"$inc": {"n": 1}}).modified_count == 300
    assert collection.delete_one({"n": 1}).deleted_count == 1
    assert collection.delete_many({"n": 1}).deleted_count == 298
    assert [found["n"] for found in collection.find()] == [2]


def test_upserts_and_replacements(collection):
    change = {"$inc": {"n": 1}, "$setOnInsert": {"first": True}}
    assert collection.update_one({"_id": "a", "kind": "x"}, change, upsert=True).upserted_id == "a"
    assert collection.update_one({"_id": "a", "kind": "x"}, change, upsert=True).upserted_id is None
    assert collection.find_one() == {"_id": "a", "kind": "x", "first": True, "n": 2}
    assert collection.replace_one({"_id": "a"}, {"only": 1}).modified_count == 1
    assert collection.find_one() == {"_id": "a", "only": 1}
    made = collection.update_one({"kind": "y"}, {"$set": {"n": 7}}, upsert=True).upserted_id
    assert collection.find_one(made) == {"_id": made, "kind": "y", "n": 7}


def test_find_and_modify(shipments):
    bump = {"$inc": {"kg": 1}}
    assert shipments.find_one_and_update({"_id": 1}, bump, {"kg": 1}) == {"_id": 1, "kg": 10}
    heaviest = shipments.find_one_and_update(
        {"to": "oslo"}, bump, sort=[("kg", -1)], return_document=ReturnDocument.AFTER
    )
    assert (heaviest["_id"], heaviest["kg"]) == (3, 41)
    assert shipments.find_one_and_update({"_id": 8}, bump) is None
    assert shipments.find_one_and_delete({"to": "riga"})["_id"] == 2
    reply = shipments.database.command(
        "findAndModify", shipments.name, query={"_id": 9}, update=bump, upsert=True, new=True
    )
    assert reply["value"] == {"_id": 9, "kg": 1}
    assert reply["lastErrorObject"] == {"n": 1, "updatedExisting": False, "upserted": 9}


def test_bad_writes_have_mongodbs_codes_and_no_effect(shipments):
    with pytest.raises(DuplicateKeyError, match="E11000") as duplicate:
        shipments.insert_one({"_id": 1.0})
    assert duplicate.value.details["keyPattern"] == {"_id": 1}
    with fails(66):
        shipments.update_one({"_id": 1}, {"$set": {"_id": 77}})
    with fails(14):
        shipments.update_one({"_id": 5}, {"$inc": {"kg": 1}})
    with fails(14):
        shipments.find_one_and_update({"_id": 5}, {"$inc": {"kg": 1}})
    with fails(40):
        shipments.update_one({"_id": 1}, {"$set": {"kg": 1}, "$inc": {"kg": 1}})
    with fails(9):
        shipments.update_one({"_id": 1}, {"$frobnicate": {"kg": 1}})
    with fails(2):
        shipments.find_one({"kg": {"$frobnicate": 1}})
    assert list(shipments.find(sort=[("_id", 1)])) == SHIPMENTS


@pytest.mark.parametrize(("ordered", "failed", "stored"), [(True, [20], 20), (False, [20, 41], 40)])
def test_a_batch_stops_at_an_error_only_if_ordered(collection, ordered, failed, stored):
    keys = [*range(20), 3, *range(20, 40), 5]
    with pytest.raises(BulkWriteError) as caught:
        collection.insert_many(({"_id": key} for key in keys), ordered=ordered)
    assert [error["index"] for error in caught.value.details["writeErrors"]] == failed
    assert caught.value.details["nInserted"] == stored
    assert sorted(ids(collection.find())) == list(range(stored))


def test_a_mixed_batch_runs_in_order(collection):
    result = collection.bulk_write(
        [
            *(InsertOne({"_id": key, "n": 0}) for key in range(6)),
            UpdateOne({"_id": 0}, {"$inc": {"n": 1}}),
            UpdateOne({"_id": 9}, {"$set": {"n": 0}}, upsert=True),
            UpdateMany({"n": 0}, {"$set": {"n": 5}}),
            ReplaceOne({"_id": 1}, {"n": 6}),
            DeleteOne({"_id": 0}),
            DeleteMany({"n": 5}),
        ]
    )
    assert (result.inserted_count, result.modified_count, result.deleted_count) == (6, 8, 6)
    assert result.upserted_ids == {7: 9}
    assert list(collection.find()) == [{"_id": 1, "n": 6}]


@pytest.mark.waybill_only
def test_one_bulk_write_spans_collections(client, db, sharded):
    here, there = sharded.full_name, db.other.full_name
    models = [
        InsertOne({"_id": 1}, namespace=here),
        InsertOne({"_id": 1}, namespace=there),
        UpdateOne({"_id": 2}, {"$set": {"n": 1}}, upsert=True, namespace=here),
        UpdateMany({}, {"$set": {"n": 1}}, namespace=here),
        DeleteOne({"_id": 1}, namespace=there),
    ]
    result = client.bulk_write(models, verbose_results=True)
    assert (result.inserted_count, result.upserted_count, result.deleted_count) == (2, 1, 1)
    assert (result.matched_count, result.modified_count) == (2, 1)
    assert result.update_results[2].upserted_id == 2
    with pytest.raises(ClientBulkWriteException) as caught:
        client.bulk_write(
            [InsertOne({"_id": key}, namespace=name) for key, name in [(5, there), (1, here), (6, there)]]
        )
    assert [(error["idx"], error["code"]) for error in caught.value.write_errors] == [(1, 11000)]
    assert ids(db.other.find()) == [5]


def test_large_documents_and_batches(collection):
    collection.insert_many({"_id": key, "blob": bytes([key]) * (15 << 20)} for key in range(3))
    assert [found["blob"][-1] for found in collection.find(sort=[("_id", 1)])] == [0, 1, 2]
    with pytest.raises(Exception, match="(?i)large|size"):
        collection.update_one({"_id": 0}, {"$set": {"more": bytes(2 << 20)}})
    collection.insert_many(({"_id": key} for key in range(10, 5010)), ordered=False)
    assert collection.count_documents({}) == 5003


def test_write_concerns(collection):
    collection.with_options(write_concern=WriteConcern(w=0)).insert_one({"_id": 0})
    eventually(lambda: collection.find_one(0), "the unacknowledged write is there")
    for key, w in enumerate([1, 2, "majority"], start=1):
        collection.with_options(write_concern=WriteConcern(w=w, j=True, wtimeout=10_000)).insert_one({"_id": key})
    with fails(100):
        collection.with_options(write_concern=WriteConcern(w=40)).insert_one({})
    with fails(79):
        collection.with_options(write_concern=WriteConcern(w="moon")).insert_one({})


def test_an_upsert_takes_nothing_from_a_filter_that_is_plainly_false(db):
    db.things.update_one({"a": 1, "b": {"$all": []}}, {"$set": {"z": 1}}, upsert=True)
    assert db.things.find_one({}, {"_id": 0}) == {"z": 1}


def test_a_rename_with_nothing_to_move_still_conflicts(db):
    db.things.insert_one({"a": [1, 2]})
    with fails(40):
        db.things.update_one({"a": 1}, {"$rename": {"x": "a.0"}, "$set": {"a.$": 7}})


def test_an_empty_timestamp_is_given_the_time_in_a_whole_document(collection):
    empty = Timestamp(0, 0)
    collection.insert_one({"_id": empty, "at": empty, "inner": {"at": empty}})
    inserted = collection.find_one({"_id": empty, "inner.at": empty})["at"]
    collection.replace_one({"_id": empty}, {"at": empty})
    assert empty < inserted < collection.find_one()["at"]
    collection.update_one({"_id": empty}, {"$set": {"at": empty}})
    assert collection.find_one()["at"] == empty
