"""Collations on commands, indexes, collections and views."""

import pytest
from harness import fails, ids, shard

CASELESS, SIMPLE = {"locale": "en", "strength": 2}, {"locale": "simple"}
BY_ID = [("_id", 1)]


def examined(cursor):
    return cursor.explain()["executionStats"]["totalDocsExamined"]


@pytest.mark.parametrize(
    "collation, ordered",
    [
        ({"locale": "nb"}, ["Oslo", "Zakariasdammen", "Ørsta", "Ålesund"]),
        ({"locale": "en", "numericOrdering": True}, ["bay 9", "Bay 10", "bay 100"]),
        ({"locale": "de@collation=phonebook"}, ["Mud", "Müller", "Muffler"]),
        ({"locale": "fr", "backwards": True}, ["cote", "côte", "coté", "côté"]),
        ({"locale": "en", "caseFirst": "upper"}, ["A", "a", "B", "b"]),
    ],
)
def test_strings_sort_as_the_language_has_them(collection, collation, ordered):
    collection.insert_many([{"name": name} for name in sorted(ordered, reverse=True)])
    for _ in range(2):
        assert [it["name"] for it in collection.find(sort=[("name", 1)], collation=collation, batch_size=2)] == ordered
        collection.create_index("name", collation=collation)


def test_a_unique_index_refuses_what_its_collation_makes_equal(db):
    db.users.create_index("login", unique=True, collation=CASELESS)
    db.users.insert_many([{"_id": number, "login": f"Ada{number}"} for number in range(20)])
    with fails(11000):
        db.users.insert_one({"login": "ADA7"})
    for _ in range(3):
        assert ids(db.users.find({"login": "ada7"}, collation=CASELESS)) == [7]
        assert ids(db.users.find({"login": "ada7"})) == []
    assert examined(db.users.find({"login": "ada7"}, collation=CASELESS)) == 1
    db.old.insert_many([{"login": "a"}, {"login": "A"}])
    with fails(11000):
        db.old.create_index("login", unique=True, collation=CASELESS)


def test_a_collated_shard_key_is_sought_in_every_group(db):
    sites = shard(db.sites, {"site": "hashed"})
    spellings = ["oslo", "Oslo", "OSLO", "oSlo", "osLo", "oslO"]
    sites.insert_many([{"_id": number, "site": site} for number, site in enumerate([*spellings, "riga"])])
    for test in ["oslo", {"$in": ["oslo", "bergen"]}]:
        assert ids(sites.find({"site": test}, sort=BY_ID, collation=CASELESS)) == list(range(6))
    assert sites.update_many({"site": "oslo"}, {"$inc": {"n": 1}}, collation=CASELESS).modified_count == 6
    for spelling in ["RIGA", "Riga", "rigA"]:
        assert sites.update_one({"site": spelling}, {"$inc": {"n": 1}}, upsert=True, collation=CASELESS).matched_count == 1
    assert len(sites.distinct("site", collation=CASELESS)) == 2
    groups = sites.aggregate([{"$group": {"_id": "$site", "n": {"$sum": "$n"}}}], collation=CASELESS)
    assert sorted(group["n"] for group in groups) == [3, 6]


def test_a_default_applies_to_queries_ids_indexes_and_the_validator(db):
    users = db.create_collection("users", collation=CASELESS, validator={"role": {"$ne": "root"}})
    users.insert_many([{"_id": "ada", "tags": ["x"]}, {"_id": "Bo", "tags": ["X"]}])
    with fails(11000, mentioning="_id_"):
        users.insert_one({"_id": "ADA"})
    with fails(121):
        users.insert_one({"role": "ROOT"})
    with fails(66):
        users.replace_one({"_id": "ada"}, {"_id": "ADA"})
    db.command("collMod", "users", validator={})
    users.drop_indexes()
    assert ids(users.find(sort=BY_ID)) == ["ada", "Bo"] and ids(users.find(sort=BY_ID, collation=SIMPLE)) == ["Bo", "ada"]
    assert ids(users.find({"_id": "ADA"})) == ["ada"] and examined(users.find({"_id": "ADA"})) == 1
    assert users.update_one({"_id": "BO"}, {"$addToSet": {"tags": "x"}}, upsert=True).raw_result["nModified"] == 0
    assert len(users.distinct("tags")) == 1 and users.count_documents({"tags": "x"}) == 2
    users.create_index("tags")
    users.create_index("tags", name="exact", collation=SIMPLE)
    users.aggregate([{"$out": "users"}])
    strengths = {name: it.get("collation", {}).get("strength") for name, it in users.index_information().items()}
    assert strengths == {"_id_": 2, "tags_1": 2, "exact": None}
    assert db.validate_collection("users")["valid"]


def test_a_transaction_updates_what_it_read_by_the_same_collation(client, db):
    stock = db.create_collection("stock", collation=CASELESS)
    stock.insert_one({"_id": 1, "item": "Bolt", "n": 0, "tags": ["a"]})

    def take(session):
        assert stock.find_one({"_id": 1}, session=session)
        stock.update_one({"_id": 1, "item": "BOLT"}, {"$inc": {"n": 1}, "$addToSet": {"tags": "A"}}, session=session)

    # Often enough for a router to begin locking at the read, and answering the update itself.
    with client.start_session() as session:
        for _ in range(40):
            session.with_transaction(take)
    assert stock.find_one() == {"_id": 1, "item": "Bolt", "n": 40, "tags": ["a"]}


def test_a_pipeline_joins_by_its_own_collation(db):
    db.create_collection("loose", collation=CASELESS).insert_one({"code": "A"})
    db.exact.insert_one({"code": "a"})

    def join(other):
        return [{"$lookup": {"from": other, "localField": "code", "foreignField": "code", "as": "found"}}]

    assert len(db.loose.aggregate(join("exact")).next()["found"]) == 1
    assert db.exact.aggregate(join("loose")).next()["found"] == []


def test_a_view_has_one_collation_of_its_own(db):
    db.create_collection("users", collation=CASELESS).insert_many([{"_id": 1, "name": "a"}, {"_id": 2, "name": "A"}])
    db.command("create", "exact", viewOn="users", pipeline=[])
    db.command("create", "loose", viewOn="users", pipeline=[], collation=CASELESS)
    db.command("collMod", "loose", viewOn="users", pipeline=[{"$sort": {"_id": 1}}])
    assert ids(db.exact.find({"name": "a"})) == [1] and ids(db.loose.find({"name": "a"})) == [1, 2]
    assert len(db.loose.distinct("name", collation=CASELESS)) == 1
    with fails(167):
        db.exact.find_one(collation=CASELESS)
    with fails(167):
        db.users.aggregate([{"$unionWith": "exact"}])
    with fails(167):
        db.command("create", "above", viewOn="loose", pipeline=[])


def test_a_router_does_not_go_by_the_default_of_a_dropped_collection(cluster, db):
    asks = [
        lambda it: it.count_documents({"name": "A"}),
        lambda it: len(list(it.find({"name": "A"}))),
        lambda it: it.update_many({"name": "A"}, {"$set": {"n": 1}}).matched_count,
        lambda it: len(list(it.aggregate([{"$unionWith": "none"}, {"$match": {"name": "A"}}]))),
    ]
    with cluster.router(0) as one, cluster.router(1) as other:
        for ask in asks:
            for collation, matches in [(CASELESS, 1), (SIMPLE, 0)]:
                one[db.name].users.drop()
                one[db.name].create_collection("users", collation=collation).insert_one({"name": "a"})
                assert ask(other[db.name].users) == matches


@pytest.mark.waybill_only
def test_a_sharded_collection_keeps_a_collated_shard_key_unique(db):
    shard(db.users, {"login": "hashed"}).create_index("login", name="caseless", unique=True, collation=CASELESS)
    db.others.create_index("login", unique=True, collation=CASELESS)
    for users in (db.users, shard(db.others, {"login": "hashed"})):
        users.insert_one({"login": "ada"})
        for spelling in ("Ada", "aDa", "adA", "ADA"):
            with fails(11000):
                users.insert_one({"login": spelling})


@pytest.mark.parametrize(
    "code, change",
    [(2, {"locale": "en_GB"}), (2, {"strength": 6}), (14, {"caseLevel": 1}), (40415, {"x": 1}), (161, {"version": "1"})],
)
def test_a_malformed_collation_is_refused(db, code, change):
    with fails(code):
        db.command("find", "things", collation={**CASELESS, **change})


def test_a_change_stream_matches_by_its_collation(db):
    db.create_collection("users")
    # PyMongo's `watch` takes a collation, but does not send it.
    stages = [{"$changeStream": {}}, {"$match": {"fullDocument.name": {"$in": ["ADA", "last"]}}}]
    with db.users.aggregate(stages, collation=CASELESS) as stream:
        for name in ["bo", "ada", "last"]:
            db.users.insert_one({"name": name})
        assert stream.next()["fullDocument"]["name"] == "ada"
