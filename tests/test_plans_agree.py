"""No plan, hint or change of indexes alters which documents match: a query is right, or it fails."""

import pytest
from bson import MaxKey, MinKey
from harness import TRANSIENT, fails, ids, shard

CRATE = {"$text": {"$search": "crate"}}
OSLO = {"type": "Point", "coordinates": [10.75, 59.91]}


@pytest.mark.parametrize("nothing", [{"$nor": [{}]}, {"$expr": False}, {"$or": [{"$expr": {"$eq": [1, 2]}}]}])
def test_a_filter_that_names_no_field_reaches_the_documents_that_a_stage_makes(db, nothing):
    db.invoices.insert_one({"_id": 1})
    db.archive.insert_one({"_id": 2})
    days = {"field": "day", "range": {"step": 1, "bounds": [0, 2]}}
    for stage in [{"$unionWith": "archive"}, {"$facet": {"_id": [{"$count": "n"}]}}, {"$densify": days}]:
        assert ids(db.invoices.aggregate([stage, {"$match": nothing}])) == []


@pytest.mark.waybill_only
def test_a_hinted_wildcard_index_loses_no_match(collection):
    collection.create_index([("of.$**", 1)], name="any")
    collection.insert_many([*({"_id": id, "of": {"seals": it}} for id, it in enumerate([7, [], {}, [[7]]])), {"_id": 4}])
    for test, due in [({"$exists": True}, [0, 1, 2, 3]), ([], [1]), ({"$in": [7, []]}, [0, 1]), (None, [4]), (7, [0])]:
        assert ids(collection.find({"of.seals": test}, sort={"_id": 1}, hint="any", batch_size=2)) == due
        assert collection.update_many({"of.seals": test}, {"$inc": {"n": 1}}, hint="any").matched_count == len(due)
    assert collection.count_documents({}, hint="any") == 5
    assert collection.database.validate_collection(collection)["valid"]


@pytest.mark.waybill_only
def test_a_hinted_index_of_words_or_of_two_places_loses_no_match(collection):
    collection.create_index([("from", "2dsphere"), ("to", "2dsphere")], name="ends")
    collection.create_index([("note", "text")], name="words")
    collection.insert_many([{"_id": 0, "from": OSLO, "to": OSLO, "note": "wet"}, {"_id": 1, "to": OSLO}])
    for hint in ["ends", "words"]:
        for test in ["$geoIntersects", "$near"]:
            assert sorted(ids(collection.find({"to": {test: {"$geometry": OSLO}}}, hint=hint))) == [0, 1]


def test_a_capped_collection_is_valid_with_a_wildcard_index_and_a_closed_schema(db):
    schema = {"properties": {"_id": {}, "text": {}}, "additionalProperties": False}
    log = db.create_collection("log", capped=True, size=1 << 20, validator={"$jsonSchema": schema})
    log.create_index("$**")
    log.insert_many([{"_id": 1}, {"_id": 2, "text": "loaded"}])
    report = db.command("validate", "log")
    assert report["valid"] and not report["warnings"] and not report["nNonCompliantDocuments"]


def replace_text_index(collection):
    collection.drop_index("title_text")
    collection.create_index([("body", "text")])


@pytest.mark.waybill_only
def test_a_text_cursor_outlives_the_hiding_of_its_index_and_fails_once_that_is_replaced(db):
    db.claims.create_index([("title", "text")])
    db.claims.insert_many({"_id": id, "title": "crate", "body": "wet"} for id in range(12_000))
    # The `$or` keeps the scan off the text index.
    first, second = (db.claims.find({"$or": [CRATE, {"absent": 1}]}) for _ in range(2))
    next(first), next(second)
    db.command("collMod", "claims", index={"name": "title_text", "hidden": True})
    assert len(list(first)) == 11_999
    replace_text_index(db.claims)
    with fails(175):
        list(second)


@pytest.mark.parametrize("writes", [False, True])
def test_a_transaction_does_not_search_by_an_index_that_is_newer_than_its_snapshot(client, collection, writes):
    collection.create_index([("title", "text")])
    collection.insert_many({"title": "crate", "body": "wet"} for _ in range(2))
    with client.start_session() as session:
        session.start_transaction()
        assert collection.count_documents(CRATE, session=session) == 2
        replace_text_index(collection)
        with fails(246, TRANSIENT):
            (collection.delete_one if writes else collection.count_documents)(CRATE, session=session)


@pytest.mark.waybill_only
@pytest.mark.parametrize("successor", ["new", "outranked", "hidden"])
def test_a_snapshots_nearest_places_are_never_those_of_another_field(client, db, successor):
    def nearest(session=None):
        return ids(db.trips.aggregate([{"$geoNear": {"near": [0, 0], "spherical": True, "distanceField": "d"}}], session=session))

    db.trips.insert_many({"_id": n, "from": [n, 0], "to": [2 - n, 0]} for n in range(3))
    first = db.trips.create_index([("from", "2d" if successor == "outranked" else "2dsphere")])
    if successor != "new":
        db.trips.create_index([("to", "2dsphere")], hidden=successor == "hidden")
    with client.start_session(snapshot=True) as session:
        assert nearest(session) == [0, 1, 2]
        db.trips.drop_index(first)
        if successor == "hidden":
            db.command("collMod", "trips", index={"name": "to_2dsphere", "hidden": False})
        db.trips.create_index([("to", "2dsphere")])
        with fails(246):
            nearest(session)
    assert nearest() == [2, 1, 0]


@pytest.mark.waybill_only
@pytest.mark.parametrize("change", ["another is dropped", "it is hidden and shown"])
def test_a_search_of_places_outlives_a_change_that_leaves_its_meaning(client, db, change):
    db.trips.insert_many({"_id": n, "from": [1, 1], "to": [n / 1000, 0], "note": "x" * 500} for n in range(3000))
    db.trips.create_index([("to", "2dsphere")])
    near = {"near": [0, 0], "spherical": True, "distanceField": "d"}
    if change == "another is dropped":
        db.trips.create_index([("from", "2d")])
        near["key"] = "to"
    with client.start_session(snapshot=True) as session:
        cursors = [db.trips.find({"to": {"$geoWithin": {"$centerSphere": [[0, 0], 0.5]}}}), db.trips.aggregate([{"$geoNear": near}])]
        assert all(map(next, cursors)) and db.trips.find_one(session=session)
        if change == "another is dropped":
            db.trips.drop_index("from_2d")
        else:
            for hidden in (True, False):
                db.command("collMod", "trips", index={"name": "to_2dsphere", "hidden": hidden})
        cursors.append(db.trips.aggregate([{"$geoNear": near}, {"$skip": 1}], session=session))
        assert [len(list(cursor)) for cursor in cursors] == [2999] * 3


@pytest.mark.waybill_only
def test_a_snapshot_keeps_its_indexes_when_a_range_moves_to_a_group_that_builds_them_later(client, db):
    pallets = shard(db.pallets, {"k": 1})
    pallets.insert_many({"_id": k, "k": k, "title": "crate"} for k in range(3))
    [home] = {it["shardName"] for it in pallets.find().explain()["queryPlanner"]["winningPlan"]["shards"]}

    def move(group):
        client.admin.command("moveRange", pallets.full_name, min={"k": MinKey()}, max={"k": MaxKey()}, toShard=group)

    move("g1" if home == "g0" else "g0")
    pallets.create_index([("title", "text")])
    pallets.create_index("title")
    with client.start_session(snapshot=True) as session:
        assert pallets.count_documents({}, session=session) == 3
        move(home)
        assert ids(pallets.find(hint="title_1", session=session)) == ids(pallets.find(CRATE, session=session)) == [0, 1, 2]


@pytest.mark.waybill_only
@pytest.mark.parametrize("is_pipeline", [False, True])
def test_a_transactions_cursor_gives_each_document_once_though_it_moves_them(client, collection, is_pipeline):
    collection.create_index("total")
    collection.insert_many({"_id": id, "total": id} for id in range(1500))
    filter = {"total": {"$lt": 2000}}
    with client.start_session() as session, session.start_transaction():
        cursor = collection.aggregate([{"$match": filter}], session) if is_pipeline else collection.find(filter, session=session)
        first = next(cursor)
        collection.update_one({"_id": first["_id"]}, {"$set": {"total": 1999}}, session=session)
        collection.update_one({"_id": 1499}, {"$set": {"total": -1}}, session=session)
        assert sorted(ids([first, *cursor])) == [*range(1500)]


@pytest.mark.waybill_only
def test_a_transactions_pipeline_shows_no_later_write_to_a_collection_that_it_joins_through_a_view(client, db):
    db.shipments.insert_many({"_id": id} for id in range(3000))
    db.trucks.insert_one({"_id": 0})
    db.command("create", "fleet", viewOn="trucks", pipeline=[])
    with client.start_session() as session, session.start_transaction():
        cursor = db.shipments.aggregate([{"$unionWith": "fleet"}], session, batchSize=2)
        db.trucks.insert_one({"_id": -1}, session=session)
        assert sorted(ids(cursor)) == [0, *range(3000)]
