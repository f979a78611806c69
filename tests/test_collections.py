"""What tools and object mappers do to collections: renames, validators, expiry and figures."""

import threading
from datetime import datetime, timedelta, timezone

import bson
import pytest
from harness import Cluster, eventually, fails, ids, shard
from pymongo import InsertOne

SCHEMA = {"$jsonSchema": {"required": ["crates"], "properties": {"crates": {"bsonType": "int", "minimum": 0}}}}


def test_a_rename_keeps_documents_indexes_and_validator(db, collection):
    collection.insert_many({"_id": key, "crates": key} for key in range(50))
    collection.create_index("crates")
    db.command("collMod", collection.name, validator=SCHEMA)
    db.taken.insert_one({})
    with fails(48):
        collection.rename("taken")
    collection.rename("taken", dropTarget=True)
    assert db.list_collection_names() == ["taken"] and collection.count_documents({}) == 0
    assert ids(db.taken.find({"crates": {"$gte": 49}}, hint="crates_1")) == [49]
    with fails(121):
        db.taken.insert_one({})
    with fails(26):
        collection.rename("other")
    with fails(20):
        db.taken.rename("taken")


def test_readers_never_find_the_target_of_a_rename_missing_or_older(cluster, db):
    shard(db.prices).insert_many({"edition": 0} for _ in range(20))
    seen, done = [], threading.Event()

    def read():
        with cluster.router(0) as first, cluster.router(1) as second:
            while not done.is_set():
                seen.extend([it["edition"] for it in router[db.name].prices.find()] for router in (first, second))

    reader = threading.Thread(target=read)
    reader.start()
    for edition in range(1, 16):
        (shard(db.draft) if edition % 2 else db.draft).insert_many({"edition": edition} for _ in range(20))
        db.draft.rename("prices", dropTarget=True)
    assert reader.is_alive()
    done.set()
    reader.join()
    assert seen and all(editions == editions[:1] * 20 != [] for editions in seen) and seen == sorted(seen)


def test_a_validator_checks_every_kind_of_write(client, db, collection):
    collection.insert_one({"_id": 1, "site": "oslo", "crates": 1})
    db.command("collMod", collection.name, validator=SCHEMA)
    writes = [
        lambda **options: collection.insert_one({"crates": -1}, **options),
        lambda **options: collection.update_one({"site": "riga"}, {"$set": {"crates": "x"}}, upsert=True, **options),
        lambda **options: collection.update_one({"site": "oslo"}, {"$inc": {"crates": -2}}, **options),
        lambda **options: collection.update_many({}, {"$unset": {"crates": 1}}, **options),
        lambda **options: collection.replace_one({"_id": 1}, {}, **options),
    ]
    for write in writes:
        with fails(121):
            write()
        with fails(121), client.start_session() as session, session.start_transaction():
            write(session=session)
    with fails(121):
        collection.find_one_and_update({"_id": 1}, {"$set": {"crates": -1}})
    assert list(collection.find()) == [{"_id": 1, "site": "oslo", "crates": 1}]
    for write in writes:
        write(bypass_document_validation=True)
    collection.bulk_write([InsertOne({})], bypass_document_validation=True)
    assert collection.count_documents({"crates": None}) == 4


def test_a_refusal_names_the_broken_rules(db):
    stock = db.create_collection("stock", validator=SCHEMA)
    with fails(121) as caught:
        stock.insert_one({"_id": 7, "crates": -1})
    info = caught.value.details["errInfo"]
    [rule] = info["details"]["schemaRulesNotSatisfied"]
    [broken] = rule["propertiesNotSatisfied"]
    assert (info["failingDocumentId"], broken["propertyName"]) == (7, "crates")
    assert [detail["operatorName"] for detail in broken["details"]] == ["minimum"]


def test_validation_levels_and_actions(db):
    stock = db.create_collection("stock", validator=SCHEMA, validationAction="warn")
    assert stock.options()["validator"] == SCHEMA
    stock.insert_many([{"_id": "bad"}, {"_id": "good", "crates": 1}])
    db.command("collMod", "stock", validationAction="error", validationLevel="moderate")
    stock.update_one({"_id": "bad"}, {"$set": {"crates": -1}})
    with fails(121):
        stock.update_one({"_id": "good"}, {"$set": {"crates": -1}})
    db.command("collMod", "stock", validationLevel="off")
    stock.insert_one({})
    with fails(2):
        db.command("collMod", "stock", validationLevel="lenient")
    with fails(48):
        db.command("create", "stock", validator={"other": 1})
    with fails(26):
        db.command("collMod", "missing", validator={})


def test_concurrent_increments_cannot_slip_past_a_validator(client, db):
    stock = db.create_collection("stock", validator=SCHEMA)
    stock.insert_one({"_id": 1, "crates": 10})

    def take(session):
        stock.update_one({"_id": 1}, {"$inc": {"crates": -1}}, session=session)

    def take_all():
        with fails(121), client.start_session() as session:
            for _ in range(11):
                session.with_transaction(take)

    takers = [threading.Thread(target=take_all) for _ in range(6)]
    for step in (threading.Thread.start, threading.Thread.join):
        list(map(step, takers))
    assert stock.find_one()["crates"] == 0


@pytest.mark.waybill_only
def test_documents_expire_by_their_earliest_date(db, sharded):
    now = datetime.now(timezone.utc)
    old, recent = now - timedelta(hours=2), now - timedelta(minutes=30)
    kept = [{"at": recent}, {"at": "1999"}, {"at": 1}, {}, {"at": old, "temporary": False}]
    sharded.insert_many({"temporary": True, **document} for document in [*kept, {"at": [now, old]}, *[{"at": old}] * 300])
    sharded.create_index("at", expireAfterSeconds=3600, partialFilterExpression={"temporary": True})
    eventually(lambda: sharded.count_documents({}) <= len(kept), "the old documents expire")
    assert sharded.count_documents({}) == len(kept)
    with fails(85):
        sharded.create_index("at", expireAfterSeconds=60, partialFilterExpression={"temporary": True})
    with fails(67):
        sharded.create_index([("at", 1), ("other", 1)], expireAfterSeconds=60)
    reply = db.command("collMod", sharded.name, index={"keyPattern": {"at": 1}, "expireAfterSeconds": 60})
    assert (reply["expireAfterSeconds_old"], reply["expireAfterSeconds_new"]) == (3600, 60)
    eventually(lambda: sharded.count_documents({}) == len(kept) - 1, "the new lifetime takes effect")


@pytest.fixture
def undisturbed():
    """A store estimates sizes from the mean of its recent rows, so other tests' large documents must not be among those."""
    with Cluster.running(groups=2) as cluster, cluster.router(0) as client:
        yield client


@pytest.mark.waybill_only
@pytest.mark.parametrize("is_sharded", [False, True])
def test_figures_are_real(undisturbed, is_sharded):
    client, db = undisturbed, undisturbed.shop
    collection = shard(db.things) if is_sharded else db.things
    documents = [{"_id": key, "label": f"{key:0300}"} for key in range(2000)]
    collection.insert_many(documents)
    collection.delete_many({"_id": {"$lt": 500}})
    collection.create_index("label")
    size = 1500 * len(bson.encode(documents[0]))

    stats = db.command("collStats", collection.name)
    assert (stats["count"], stats["size"], stats["avgObjSize"]) == (1500, size, size // 1500)
    assert stats["storageSize"] > 0 and stats["indexSizes"]["label_1"] > 0
    stats = db.command("dbStats", scale=1024)
    assert (stats["collections"], stats["objects"], int(stats["dataSize"])) == (1, 1500, size // 1024)
    stages = [{"$collStats": {"count": {}, "storageStats": {}}}, {"$project": {"count": 1, "size": "$storageStats.size"}}]
    parts = list(collection.aggregate(stages))
    assert (sum(part["count"] for part in parts), sum(part["size"] for part in parts)) == (1500, size)
    [listed] = client.list_databases(filter={"name": db.name})
    assert size / 100 < listed["sizeOnDisk"] < size * 10 and not listed["empty"]


@pytest.mark.waybill_only
def test_a_large_collections_figures_are_right_too(undisturbed):
    sharded = shard(undisturbed.shop.things)
    sharded.insert_many(({"_id": key} for key in range(110_000)), ordered=False)
    sharded.delete_many({"_id": {"$lt": 1000}})
    stats = undisturbed.shop.command("collStats", sharded.name)
    assert (stats["count"], stats["size"]) == (109_000, 109_000 * len(bson.encode({"_id": 0})))
    assert stats["size"] / 10 < stats["storageSize"] < stats["size"] * 20


def test_the_options_of_old_dumps_are_dropped_on_request(db):
    db.command("create", "users", flags=1)
    index = {"key": {"login": 1}, "name": "login", "safe": None, "unique": True, "partialFilterExpression": {"n": 1}}
    with fails(197):
        db.command("createIndexes", "users", indexes=[index])
    db.command("createIndexes", "users", indexes=[index], ignoreUnknownIndexOptions=True)
    assert db.users.index_information()["login"].keys() == {"v", "key", "unique", "partialFilterExpression"}


@pytest.mark.waybill_only
def test_what_is_only_missing_is_still_refused_by_name(client, db):
    index = {"key": {"login": 1}, "name": "login", "bucketSize": 1}
    with fails(238, mentioning="bucketSize"):
        db.command("createIndexes", "users", indexes=[index], ignoreUnknownIndexOptions=True)
    with fails(238, mentioning="primaryShard"):
        client.admin.command("enableSharding", db.name, primaryShard="g0")


def test_the_options_that_mongorestore_sends_are_taken(db):
    db.command("create", "stock", idIndex={"v": 2, "key": {"_id": 1}, "name": "_id_"})
    db.command("createIndexes", "stock", indexes=[{"key": {"at": 1}, "name": "at"}], ignoreUnknownIndexOptions=True)
    if db.client.is_mongos:
        db.command("insert", "stock", documents=[{"at": bson.Timestamp(0, 0)}], bypassEmptyTsReplacement=True)
        assert db.stock.find_one()["at"] == bson.Timestamp(0, 0)


def test_validate_counts_documents_and_keys(db, collection):
    collection.insert_many({"tags": list(range(key % 3))} for key in range(30))
    collection.create_index("tags")
    reply = db.validate_collection(collection)
    assert (reply["valid"], reply["nrecords"], reply["keysPerIndex"]["tags_1"]) == (True, 30, 40)
    with fails(26):
        db.command("validate", "missing")


def test_a_view_answers_every_kind_of_query_and_takes_no_writes(client, db, collection):
    collection.insert_many({"_id": key, "depot": key % 4, "secret": 1} for key in range(400))
    db.command("create", "public", viewOn=collection.name, pipeline=[{"$unset": "secret"}])
    north = db.create_collection("north", viewOn="public", pipeline=[{"$match": {"depot": {"$lt": 2}}}])
    assert list(north.find({"_id": {"$gt": 0}}, sort=[("_id", 1)], skip=1, limit=1)) == [{"_id": 4, "depot": 0}]
    assert len(list(north.find(batch_size=7))) == north.estimated_document_count() == north.count_documents({}) == 200
    assert sorted(north.distinct("depot")) == [0, 1] and north.find_one({"secret": 1}) is None
    with client.start_session() as session, session.start_transaction():
        collection.insert_one({"depot": -1}, session=session)
        assert north.find_one({"depot": -1}, {"_id": 0}, session=session) == {"depot": -1}
    for change in (lambda: north.insert_one({}), lambda: north.delete_many({}), lambda: north.create_index("depot")):
        with fails(166):
            change()
    with fails(5):
        db.command("collMod", "public", viewOn="north", pipeline=[])
    db.command("collMod", "north", viewOn="public", pipeline=[{"$limit": 3}])
    assert north.count_documents({}) == 3 and sorted(db.list_collection_names(filter={"type": "view"})) == ["north", "public"]
    north.drop()
    assert north.insert_one({}).acknowledged and north.count_documents({}) == 1


def test_a_rename_does_not_replace_a_view(db):
    db.things.insert_one({})
    db.command("create", "view", viewOn="things", pipeline=[])
    with fails(48):
        db.things.rename("view", dropTarget=True)
    assert db.list_collection_names(filter={"type": "view"}) == ["view"] and db.things.count_documents({}) == 1


@pytest.mark.parametrize("variable", ["$$NOW", "$$CLUSTER_TIME"])
def test_a_command_has_one_time_throughout_its_views_and_joins(db, collection, variable):
    collection.insert_one({})
    join = lambda name: {"$lookup": {"from": collection.name, "pipeline": [{"$set": {"t": variable}}], "as": name}}
    db.create_collection("inner", viewOn=collection.name, pipeline=[{"$set": {"inner": variable}}, join("joined")])
    view = db.create_collection("outer", viewOn="inner", pipeline=[{"$set": {"outer": variable}}])
    for _ in range(30):
        assert view.find_one({"$expr": {"$eq": ["$inner", variable]}})
        [found] = view.aggregate([join("again"), {"$set": {"own": variable}}])
        assert found["own"] == found["inner"] == found["outer"] == found["joined"][0]["t"] == found["again"][0]["t"]


def test_a_positional_projection_cannot_return_the_new_document(collection):
    collection.insert_one({"a": [1, 2]})
    with fails(2):
        collection.find_one_and_update({"a": 2}, {"$set": {"a.$": 3}}, {"a.$": 1}, return_document=True)
    assert collection.find_one()["a"] == [1, 2]


def test_an_index_is_made_unique_once_its_duplicates_are_gone(db):
    def change(**option):
        return db.command("collMod", "users", index={"keyPattern": {"login": 1}, **option})

    db.users.insert_many([{"_id": 1, "login": "ada"}, {"_id": 2, "login": "ada"}])
    db.users.create_index("login")
    change(prepareUnique=True)
    with fails(11000):
        db.users.insert_one({"login": "ada"})
    with fails(359):
        change(unique=True)
    db.users.update_one({"_id": 2}, {"$set": {"login": "bo"}})
    assert change(unique=True)["unique_new"]
    assert {name: it.get("unique") for name, it in db.users.index_information().items()} == {"_id_": None, "login_1": True}
    with fails(11000, mentioning="index: login_1 dup"):
        db.users.insert_one({"login": "bo"})


@pytest.mark.waybill_only
@pytest.mark.parametrize("unique", ["login_1.conversion", "login_1"])
def test_what_a_dead_router_left_of_a_conversion_is_known_by_its_key(db, unique):
    db.users.insert_one({"_id": 1, "login": "ada"})
    for name in ["login_1", "login_1.conversion"]:
        db.users.create_index("login", name=name, unique=name == unique)
    assert db.users.find_one(hint=[("login", 1)])
    db.command("collMod", "users", index={"keyPattern": {"login": 1}, "unique": True})
    assert {name: it.get("unique") for name, it in db.users.index_information().items()} == {"_id_": None, "login_1": True}


@pytest.mark.waybill_only
def test_an_index_refuses_new_duplicates_only_if_one_group_would_see_them(db, sharded):
    with fails(67, mentioning="shard key"):
        sharded.create_index("login", prepareUnique=True)
    sharded.create_index("login")
    with fails(72, mentioning="shard key"):
        db.command("collMod", sharded.name, index={"name": "login_1", "prepareUnique": True})
    db.users.create_index("login", prepareUnique=True)
    with fails(72, mentioning="shard key"):
        db.client.admin.command("shardCollection", db.users.full_name, key={"_id": 1})


@pytest.mark.parametrize("options", [{}, {"collation": {"locale": "en", "strength": 2}}])
def test_a_clustered_index_keeps_its_name(db, options):
    index = {"v": 2, "key": {"_id": 1}, "name": "by id", "unique": True}
    orders = db.create_collection("orders", clusteredIndex=index, **options)
    orders.insert_many([{"_id": 2}, {"_id": 1}])
    db.command("collMod", "orders", validator={"_id": {"$gt": 0}})
    assert orders.options()["clusteredIndex"] == index
    [listed] = orders.list_indexes()
    assert {**listed, "collation": None} == {**index, "clustered": True, "collation": None}
    assert list(orders.find(hint="by id")) == [{"_id": 1}, {"_id": 2}]


# MongoDB calls its own listing a bad specification if that has a collation.
@pytest.mark.parametrize("options", [{}, pytest.param({"collation": {"locale": "en", "strength": 2}}, marks=pytest.mark.waybill_only)])
def test_a_clustered_index_can_be_asked_for_as_it_is_listed(db, options):
    orders = db.create_collection("orders", clusteredIndex={"key": {"_id": 1}, "unique": True, "name": "by id"}, **options)
    listed = list(orders.list_indexes())
    db.command("createIndexes", "orders", indexes=listed)
    assert list(orders.list_indexes()) == listed
    db.create_collection("plain", **options)
    with fails(6243700):
        db.command("createIndexes", "plain", indexes=listed)


@pytest.mark.waybill_only
def test_no_other_index_takes_the_clustered_indexs_name(db):
    orders = db.create_collection("orders", clusteredIndex={"key": {"_id": 1}, "unique": True, "name": "main"})
    with fails(86):
        orders.create_index("k", name="main")
