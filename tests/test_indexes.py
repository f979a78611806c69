"""Secondary indexes: queries really use them, they follow every write, and unique means unique."""

import pytest
from harness import fails, ids, shard
from pymongo.errors import DuplicateKeyError


def explained(collection, query, **options):
    """The index that served a query, or None, and how many documents were examined."""
    reply = collection.database.command(
        "explain", {"find": collection.name, "filter": query, **options}, verbosity="executionStats"
    )
    stage = reply["queryPlanner"]["winningPlan"]
    if "shards" in stage:
        stage = stage["shards"][0]["winningPlan"]
    while "inputStage" in stage:
        stage = stage["inputStage"]
    return stage.get("indexName"), reply["executionStats"]["totalDocsExamined"]


@pytest.fixture
def parcels(collection):
    collection.insert_many(
        {"_id": key, "depot": key % 50, "day": key // 50, "tags": [key, key + 1]} for key in range(500)
    )
    return collection


def test_an_index_built_on_existing_data_is_used(parcels):
    assert explained(parcels, {"depot": 7}) == (None, 500)
    assert parcels.create_index("depot") == "depot_1"
    assert explained(parcels, {"depot": 7}) == ("depot_1", 10)
    assert sorted(ids(parcels.find({"depot": 7}))) == list(range(7, 500, 50))


def test_a_compound_index_serves_ranges_and_sorts(parcels):
    parcels.create_index([("depot", 1), ("day", -1)])
    query = {"depot": 7, "day": {"$gte": 6}}
    assert explained(parcels, query) == ("depot_1_day_-1", 4)
    assert ids(parcels.find(query, sort=[("day", -1)])) == [457, 407, 357, 307]
    assert ids(parcels.find(query, sort=[("day", 1)], limit=2)) == [307, 357]


def test_a_multikey_index_gives_each_document_once(parcels):
    parcels.create_index("tags")
    assert explained(parcels, {"tags": 10}) == ("tags_1", 2)
    assert sorted(ids(parcels.find({"tags": {"$gte": 100}}, batch_size=9))) == list(range(99, 500))
    parcels.create_index([("tags", 1), ("more", 1)])
    with fails(171):
        parcels.insert_one({"tags": [1], "more": [2]})


def test_an_index_follows_writes(parcels):
    parcels.create_index("depot")
    parcels.update_one({"_id": 7}, {"$set": {"depot": "new"}})
    parcels.delete_one({"_id": 57})
    parcels.insert_many([{"_id": 900, "depot": 7.0}, {"_id": 901}])
    assert sorted(ids(parcels.find({"depot": 7}, hint="depot_1"))) == [*range(107, 500, 50), 900]
    assert ids(parcels.find({"depot": "new"}, hint="depot_1")) == [7]
    assert ids(parcels.find({"depot": None}, hint="depot_1")) == [901]


def test_an_index_shows_a_transaction_its_own_writes(client, parcels):
    parcels.create_index("depot")
    with client.start_session() as session, session.start_transaction():
        parcels.update_one({"_id": 7}, {"$set": {"depot": "new"}}, session=session)
        assert ids(parcels.find({"depot": "new"}, session=session)) == [7]
        assert 7 not in ids(parcels.find({"depot": 7}, session=session))
        assert ids(parcels.find({"depot": "new"})) == []


def test_hints(parcels):
    parcels.create_index("depot")
    parcels.create_index("day")
    assert explained(parcels, {"depot": 7, "day": 2}, hint={"day": 1}) == ("day_1", 50)
    with fails(2):
        parcels.find_one({}, hint="missing_1")


def test_listing_and_dropping(parcels):
    parcels.create_index("depot", name="by_depot")
    parcels.create_index("depot", name="by_depot")
    parcels.create_index("day")
    assert {index["name"]: index["key"] for index in parcels.list_indexes()}.items() >= {
        "_id_": {"_id": 1},
        "by_depot": {"depot": 1},
    }.items()
    with fails(86):
        parcels.create_index("tags", name="by_depot")
    with fails(85):
        parcels.create_index("depot", name="again")
    parcels.drop_index("by_depot")
    assert explained(parcels, {"depot": 7}) == (None, 500)
    with fails(27):
        parcels.drop_index("by_depot")
    with fails(72):
        parcels.drop_index("_id_")
    parcels.drop_indexes()
    assert "day_1" not in parcels.index_information()


def test_a_unique_index_refuses_duplicates(db):
    db.invoices.create_index("number", unique=True)
    db.invoices.insert_many([{"_id": 1, "number": 10}, {"_id": 2, "number": 20}])
    with pytest.raises(DuplicateKeyError) as duplicate:
        db.invoices.insert_one({"number": 10.0})
    assert duplicate.value.details["keyValue"] == {"number": 10}
    with pytest.raises(DuplicateKeyError):
        db.invoices.update_one({"_id": 2}, {"$set": {"number": 10}})
    db.invoices.delete_one({"_id": 1})
    db.invoices.update_one({"_id": 2}, {"$set": {"number": 10}})
    db.invoices.insert_one({"number": 20})


def test_a_unique_index_is_not_built_over_duplicates(db):
    db.invoices.insert_many([{"number": 1}, {"number": 1}])
    with fails(11000):
        db.invoices.create_index("number", unique=True)
    assert list(db.invoices.index_information()) == ["_id_"]
    db.invoices.insert_one({"number": 1})


@pytest.mark.waybill_only
def test_uniqueness_across_groups_by_the_shard_key(db):
    stock = shard(db.stock, {"warehouse": "hashed"})
    with fails(197):
        stock.create_index("_id", unique=True)
    stock.create_index([("warehouse", 1), ("item", 1)], unique=True)
    stock.insert_many({"warehouse": warehouse, "item": "nails"} for warehouse in range(20))
    with pytest.raises(DuplicateKeyError):
        stock.insert_one({"warehouse": 3, "item": "nails"})


def test_a_long_array_is_judged_once_however_many_of_its_keys_are_in_range(db):
    db.things.create_index([("site", 1), ("tags", 1)])
    db.things.insert_many({"_id": key, "site": 1, "tags": list(range(key, 40_000, 2))} for key in range(3))
    for direction in (1, -1):
        found = db.things.find({"site": {"$lt": 5}, "_id": {"$ne": 2}}, {"_id": 1}, batch_size=1, max_time_ms=60_000)
        found = found.hint([("site", 1), ("tags", 1)]).sort("site", direction)
        assert sorted(document["_id"] for document in found) == [0, 1]


def test_the_shard_keys_last_index_cannot_be_dropped_or_hidden(client, db):
    if not client.is_mongos:
        pytest.skip("needs sharding")
    client.admin.command("shardCollection", db.boxes.full_name, key={"code": 1}, unique=True)
    db.boxes.insert_one({"code": "A"})
    db.boxes.create_index([("code", -1)])
    db.boxes.create_index(["code", "at"], name="wider", hidden=True)
    db.boxes.create_index(["code", "port"], sparse=True)
    for index in ("code_1", {"code": 1}, ["wider", "code_1"]):
        with fails(370):
            db.command("dropIndexes", "boxes", index=index)
    with fails(72):
        db.command("collMod", "boxes", index={"name": "code_1", "hidden": True})
    db.command("collMod", "boxes", index={"name": "wider", "hidden": False})
    db.boxes.drop_indexes()
    assert sorted(db.boxes.index_information()) == ["_id_", "code_1", "wider"]
    db.boxes.drop_index("code_1")
    with fails(370):
        db.boxes.drop_index("wider")

    db.wider_first.create_index(["code", "at"])
    client.admin.command("shardCollection", db.wider_first.full_name, key={"code": 1}, unique=True)
    db.wider_first.drop_indexes()
    with pytest.raises(DuplicateKeyError):
        [db.wider_first.insert_one({"code": "A"}) for _ in range(2)]

    db.unseen.create_index("code", hidden=True)
    with fails(72):
        shard(db.unseen, {"code": 1})
    shard(db.hashed, {"code": "hashed"}).drop_index("code_hashed")


@pytest.mark.parametrize("hidden", [True, False])
def test_an_index_is_not_taken_for_one_that_differs_in_being_hidden(db, hidden):
    db.things.create_index("port", hidden=hidden)
    with fails(85):
        db.things.create_index("port", hidden=not hidden)


def test_a_stage_of_statistics_takes_no_second_key(db):
    db.things.insert_one({})
    for name in ("$indexStats", "$collStats"):
        with fails(40323):
            db.things.aggregate([{name: {}, "$match": {"name": "x"}}])


def test_a_commit_quorum_must_fit_the_group(db):
    db.things.insert_one({})
    indexes = [{"key": {"a": 1}, "name": "a"}]
    for collection in (db.things, db.absent):
        with fails(278):
            db.command("createIndexes", collection.name, indexes=indexes, commitQuorum=4)
    assert (db.list_collection_names(), list(db.things.index_information())) == (["things"], ["_id_"])
    assert db.command("createIndexes", "things", indexes=indexes, commitQuorum=1)["numIndexesAfter"] == 2
