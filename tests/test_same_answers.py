"""Commands that once succeeded with another answer than MongoDB's, and that differential/cases/found.jsonl cannot hold.

With WAYBILL_TEST_URI they run against MongoDB too.
"""

import contextlib
from datetime import UTC, datetime, timedelta

import bson
import pytest
from bson import Int64, ObjectId
from bson.raw_bson import RawBSONDocument
from harness import fails, shard
from pymongo import UpdateOne
from pymongo.errors import OperationFailure
from raw import Connection, new_session

BAD_VALUE, UNSUPPORTED = 2, 238
# A stand-in of the same size, since pymongo cannot write BSON's `undefined`.
UNDEFINED = bson.MaxKey()


def answer_or_refusal(ask, expected):
    """A feature may be missing, if the error says so."""
    try:
        assert ask() == expected
    except OperationFailure as failure:
        assert failure.code == UNSUPPORTED, failure


@pytest.mark.parametrize(
    ("text", "format", "date"),
    [
        ("Tue, 05 Mar 2024 10:20:30 GMT", None, datetime(2024, 3, 5, 10, 20, 30)),
        ("2024-03-05 10:20 PM", None, datetime(2024, 3, 5, 22, 20)),
        ("03/05/2024", None, datetime(2024, 3, 5)),
        ("2024-03", None, datetime(2024, 3, 1)),
        ("@1700000000", None, datetime(2023, 11, 14, 22, 13, 20)),
        ("2024012", None, datetime(2024, 1, 12)),
        ("2024-03-05 05 EST", "%Y-%m-%d %H %z", datetime(2024, 3, 5, 10)),
    ],
)
def test_on_error_never_takes_the_place_of_a_good_date(db, text, format, date):
    db.things.insert_one({"_id": 1, "at": text})
    read = {"dateString": "$at", "onError": None} | ({"format": format} if format else {})
    migration = [{"$set": {"at": {"$dateFromString": read}}}]
    answer_or_refusal(lambda: db.things.update_many({}, migration).modified_count, 1)
    assert db.things.find_one()["at"] in (text, date)


@pytest.mark.parametrize(
    ("text", "millis"),
    [("1969-12-31T23:59:59.9995Z", 0), ("1969-12-31T23:59:59.9990001Z", -1), ("1969-12-31T23:30:00.0005-01:00", 1_800_000)],
)
def test_microseconds_in_a_date_are_rounded_towards_1970(db, text, millis):
    db.things.insert_one({"at": text})
    assert db.things.find_one({}, {"at": {"$toLong": {"$toDate": "$at"}}})["at"] == millis


@pytest.mark.parametrize(
    ("rule", "values", "is_accepted"),
    [
        ({"minimum": 3}, [1, [5]], True),
        ({"minimum": 3}, [1, [2]], False),
        ({"bsonType": "null", "maximum": 2}, [5, None], True),
        ({"dependencies": {"a": ["b"]}}, [{"a": 1}, {}], False),
    ],
)
def test_a_rule_for_a_path_through_an_array_weighs_its_values_together(db, rule, values, is_accepted):
    db.things.insert_one({"stops": [{"load": value} for value in values]})
    assert db.things.count_documents({"$jsonSchema": {"properties": {"stops.load": rule}}}) == is_accepted


def test_a_field_that_an_updates_project_leaves_empty_keeps_its_place(db):
    db.things.insert_one({"_id": 1, "a": 5, "b": 6})
    db.things.update_one({}, [{"$project": {"a.x": 1, "b": 1, "c": "$none", "d": "$b"}}, {"$set": {"c": 7, "a": 8}}])
    assert list(db.things.find_one()) == ["_id", "a", "b", "c", "d"]


def test_an_id_that_the_server_makes_has_the_present_time(collection):
    for number in range(20):
        collection.insert_one(RawBSONDocument(bson.encode({"number": number})))
    day = timedelta(days=1)
    earliest, latest = (ObjectId.from_datetime(datetime.now(UTC) + span) for span in (-day, day))
    assert collection.count_documents({"_id": {"$gt": earliest, "$lt": latest}}) == 20


@pytest.mark.parametrize("key", [None, {"_id": "hashed"}, {"number": "hashed"}, {"depot": 1, "_id": "hashed"}], ids=str)
def test_a_retry_of_an_insert_without_ids_adds_nothing(cluster, db, key):
    things = shard(db.things, key) if key else db.things
    things.create_index("depot")
    documents = [{"number": number, "depot": 1} | ({"_id": number} if number % 3 == 0 else {}) for number in range(12)]
    insert = {"insert": "things", "documents": documents, "lsid": new_session(), "txnNumber": Int64(1)}
    for port in [*cluster.ports, cluster.ports[0]]:
        with Connection(port) as router:
            reply = router.command(db.name, insert)
        assert (reply["n"], reply.get("writeErrors")) == (12, None)
    assert sorted(thing["number"] for thing in things.find()) == list(range(12))


@pytest.mark.parametrize("old_key", [None, {"number": "hashed"}], ids=str)
def test_a_retry_adds_nothing_though_the_ids_were_made_before_their_router_knew_the_shard_key(cluster, db, old_key):
    documents = [{"number": number} for number in range(30)]
    insert = {"insert": "things", "documents": documents, "ordered": False, "lsid": new_session(), "txnNumber": Int64(1)}
    with Connection(cluster.ports[0]) as stale, Connection(cluster.ports[1]) as fresh:
        fresh.command(db.name, {"create": "things"})
        if old_key:
            fresh.command("admin", {"shardCollection": db.things.full_name, "key": old_key})
        stale.command(db.name, {"find": "things"})
        if old_key:
            fresh.command(db.name, {"drop": "things"})
        assert fresh.command("admin", {"shardCollection": db.things.full_name, "key": {"_id": "hashed"}})["ok"]
        assert [router.command(db.name, insert)["n"] for router in (stale, fresh)] == [30, 30]
    assert db.things.count_documents({}) == 30


@pytest.mark.waybill_only
def test_a_retry_gets_the_same_answer_though_its_timestamps_were_filled_before_their_router_knew_the_shard_key(cluster, db):
    documents = [{"_id": number, "at": bson.Timestamp(0, 0)} for number in range(30)]
    insert = {"insert": "things", "documents": documents, "ordered": False, "lsid": new_session(), "txnNumber": Int64(1)}
    with Connection(cluster.ports[0]) as stale, Connection(cluster.ports[1]) as fresh:
        fresh.command(db.name, {"create": "things"})
        stale.command(db.name, {"find": "things"})
        assert fresh.command("admin", {"shardCollection": db.things.full_name, "key": {"at": "hashed"}})["ok"]
        assert [router.command(db.name, insert)["n"] for router in (stale, fresh)] == [db.things.count_documents({})] * 2


@pytest.mark.parametrize("in_transaction", [False, True])
def test_no_two_documents_get_the_same_timestamp(db, in_transaction):
    stamp = {"$currentDate": {"at": {"$type": "timestamp"}}}
    db.things.insert_many({"_id": number} for number in range(60))

    def stamp_all(session=None):
        db.things.update_many({"_id": {"$lt": 40}}, stamp, session=session)
        db.things.bulk_write([UpdateOne({"_id": n}, stamp, upsert=True) for n in range(40, 80)], session=session)

    with db.client.start_session() as session:
        session.with_transaction(stamp_all) if in_transaction else stamp_all()
    assert len(db.things.distinct("at")) == 80


def test_a_hint_whose_pattern_two_indexes_have_is_refused(db):
    db.things.insert_many({"_id": number, "customer": "ann", "open": number == 0} for number in range(2))
    db.things.create_index("customer", name="open", partialFilterExpression={"open": True})
    db.things.create_index("customer", name="all")
    with fails(27):
        db.things.find_one({"customer": "ann"}, hint=[("customer", 1)])
    with fails(27):
        db.things.update_many({"customer": "ann"}, {"$set": {"held": True}}, hint=[("customer", 1)])
    assert db.things.count_documents({"customer": "ann"}, hint="all") == 2


@pytest.mark.waybill_only
def test_it_is_refused_though_a_global_one_of_them_points_to_no_group(sharded):
    sharded.insert_many({"_id": number, "customer": "ann"} for number in range(20))
    sharded.create_index("customer", name="all", **{"global": False})
    sharded.create_index("customer", name="open", partialFilterExpression={"open": True}, **{"global": True})
    with fails(27):
        list(sharded.find({"customer": "ann"}, hint=[("customer", 1)]))


@pytest.mark.waybill_only
def test_null_in_a_list_of_shard_keys_passes_over_undefined_in_any_group(db):
    admin, name = db.client.admin, db.things.full_name
    admin.command("shardCollection", name, key={"depot": 1})
    for middle in (None, 0):
        admin.command("split", name, middle={"depot": middle})
    for key, group in ((bson.MinKey(), "g0"), (None, "g1"), (0, "g0")):
        admin.command("moveChunk", name, find={"depot": key}, to=group)
    undefined = bson.encode({"_id": 1, "depot": None}).replace(b"\x0adepot", b"\x06depot")
    db.things.insert_many([RawBSONDocument(undefined), {"_id": 2}, {"_id": 3, "depot": 7}])
    assert db.things.distinct("_id", {"depot": {"$in": [None, 7]}}) == [2, 3]
    assert db.things.distinct("_id", {"depot": {"$nin": [None, 7]}}) == [1]


def with_undefined(document):
    """Makes `UNDEFINED` what it says, as an owner or a first item."""
    encoded = bson.encode(document)
    for name in (b"owner", b"0"):
        encoded = encoded.replace(b"\x7f" + name + b"\0", b"\x06" + name + b"\0")
    return RawBSONDocument(encoded)


@pytest.mark.parametrize("options", [None, {}, {"sparse": True}, {"partialFilterExpression": {"owner": None}}], ids=str)
def test_null_matches_no_undefined_with_any_index(db, options):
    things = shard(db.things)
    if options is not None:
        things.create_index("owner", **options)
    owners = [UNDEFINED, [UNDEFINED], [], None, [1, None], "x"]
    things.insert_many([*(with_undefined({"_id": id, "owner": owner}) for id, owner in enumerate(owners)), {"_id": 6}])
    found = lambda test: sorted(things.distinct("_id", {"owner": test}))
    for test in (None, {"$gte": None}, {"$in": [None, 5]}, {"$all": [None] * 20}):
        assert found(test) == [3, 4, 6]
    assert found({"$ne": None}) == found({"$nin": [None, 5]}) == [0, 1, 2, 5]
    assert found({"$elemMatch": {"$eq": None}}) == [4]
    join = {"$lookup": {"from": "things", "localField": "owner", "foreignField": "owner", "as": "same"}}
    [joined] = things.aggregate([{"$match": {"_id": 3}}, join])
    assert sorted(same["_id"] for same in joined["same"]) == [3, 4, 6]


def test_a_partial_index_on_null_leaves_undefined_out_and_is_listed_as_it_was_asked_for(db):
    options = {"unique": True, "partialFilterExpression": {"owner": None}}
    db.things.create_index("code", **options)
    db.command("collMod", "things", index={"name": "code_1", "hidden": True})
    db.things.insert_many([with_undefined({"_id": 1, "code": 1, "owner": UNDEFINED}), {"_id": 2, "code": 1}])
    assert db.things.index_information()["code_1"] == {"v": 2, "key": [("code", 1)], "hidden": True, **options}


@pytest.mark.parametrize("key", [None, {"depot": "hashed"}], ids=str)
def test_only_the_match_of_a_bare_id_is_not_sorted(db, key):
    things, sort = shard(db.things, key) if key else db.things, [("a", 1), ("b", 1)]
    parallel = {"_id": 0, "depot": 0, "a": [3, 3], "b": [1, 2]}
    things.insert_one(parallel)
    for bare in ({"_id": 0}, {"_id": {"$in": [0]}}, {"$and": [{"_id": {"$eq": 0}}]}):
        assert list(things.find(bare, sort=sort)) == [parallel]
        assert things.find_one_and_update(bare, {"$set": {"depot": 0}}, sort=sort) == parallel
        with fails(BAD_VALUE):
            list(things.find(bare, sort=sort, hint="_id_"))
    for more in ({"_id": 0, "a": 3}, {"_id": 0, "depot": 0}):
        with fails(BAD_VALUE):
            list(things.find(more, sort=sort))
        with fails(BAD_VALUE):
            things.find_one_and_delete(more, sort=sort)
    assert not list(things.find({"_id": 0, "a": 4}, sort=sort))


def test_merge_matches_on_null_unless_the_index_is_sparse(db):
    db.source.insert_many([{"_id": 1, "port": None, "n": 1}, {"_id": 2, "m": 2}])
    merge = lambda into: db.source.aggregate([{"$sort": {"_id": 1}}, {"$unset": "_id"}, {"$merge": {"into": into, "on": "port"}}])
    db.dense.create_index("port", unique=True)
    merge("dense")
    assert list(db.dense.find(projection={"_id": 0})) == [{"port": None, "n": 1, "m": 2}]
    db.sparse.create_index("port", unique=True, sparse=True)
    with fails(51132):
        merge("sparse")


def test_pointing_a_view_elsewhere_does_not_drop_its_pipeline(db):
    db.customers.insert_one({"_id": 1, "iban": "LV80"})
    db.command("create", "public", viewOn="old", pipeline=[{"$unset": "iban"}])
    with contextlib.suppress(OperationFailure):
        db.command("collMod", "public", viewOn="customers")
    assert db.public.count_documents({"iban": "LV80"}) == 0


def test_the_list_of_views_is_never_read_as_empty(db):
    db.things.insert_one({"_id": 1})
    db.command("create", "public", viewOn="things", pipeline=[])
    views = db["system.views"]
    answer_or_refusal(lambda: len(list(views.find())), 1)
    answer_or_refusal(views.estimated_document_count, 1)
    answer_or_refusal(lambda: views.distinct("viewOn"), ["things"])
    answer_or_refusal(lambda: len(list(db.things.aggregate([{"$unionWith": views.name}]))), 2)


def test_a_validator_knows_the_time(db):
    db.create_collection("events", validator={"$expr": {"$lte": ["$at", "$$NOW"]}}, validationLevel="moderate")
    db.events.insert_one({"_id": 1, "at": datetime(2020, 1, 1)})
    with fails(121):
        db.events.update_one({"_id": 1}, {"$set": {"at": datetime(2999, 1, 1)}})


@pytest.mark.parametrize(("pattern", "options"), [(r"^\p{Lu}", "i"), (r"(?i)^[\p{Lu}]", "")])
def test_a_capital_is_a_capital_even_when_case_is_ignored(db, pattern, options):
    db.sites.insert_one({"name": "riga"})
    answer_or_refusal(lambda: db.sites.count_documents({"name": {"$regex": pattern, "$options": options}}), 0)


def with_repeats(*fields):
    body = b"".join(bson.encode({name: value})[4:-1] for name, value in fields)
    return RawBSONDocument((len(body) + 5).to_bytes(4, "little") + body + b"\0")


def test_the_first_of_two_arguments_of_one_name_is_not_heeded(db):
    db.things.insert_many([{"_id": 1, "a": 1}, {"_id": 2, "a": 2}])
    first = lambda *stages: next(db.things.aggregate(list(stages)))["a"]
    with fails(7472500):
        first({"$sort": with_repeats(("a", 1), ("a", -1))})
    choice = with_repeats(("if", True), ("then", 1), ("then", 2), ("else", 3))
    answer_or_refusal(lambda: first({"$set": {"a": {"$cond": choice}}}), 2)
    with fails(15948):
        first({"$group": with_repeats(("_id", None), ("_id", "$a"))})


def test_a_replacement_cannot_begin_like_a_reference(db):
    db.things.insert_one({"_id": 1})
    reply = db.command("update", "things", updates=[{"q": {}, "u": {"$ref": "sites", "$id": 1}}])
    assert (reply["writeErrors"][0]["code"], db.things.find_one()) == (9, {"_id": 1})


def test_a_replacement_may_hold_a_whole_reference(db):
    """A driver reads such a document as a DBRef, which a recorded case cannot tell from a document."""
    db.things.insert_one({"_id": 1})
    db.command("update", "things", updates=[{"q": {}, "u": {"a": 2, "$ref": "sites", "$id": 1, "$db": "d", "b": 1}}])
    assert db.things.find_one() == bson.DBRef("sites", 1, "d", _id=1, a=2, b=1)


def test_natural_order_is_never_that_of_the_ids(db):
    db.events.insert_many({"_id": name} for name in ("loaded", "sailed", "arrived"))
    answer_or_refusal(lambda: db.events.find_one(sort=[("$natural", -1)]), {"_id": "arrived"})
    answer_or_refusal(lambda: db.events.find_one(hint=[("$natural", -1)]), {"_id": "arrived"})
    answer_or_refusal(lambda: db.events.find_one_and_delete({}, sort=[("$natural", 1)]), {"_id": "loaded"})


@pytest.mark.parametrize(("mode", "filled"), [("replace", 2), ("merge", 1), ([{"$set": {"seen": True}}], 1)], ids=str)
def test_merge_gives_the_time_to_empty_timestamps_in_whole_documents(db, mode, filled):
    db.source.insert_many([{"_id": 1}, {"_id": 2}])
    db.target.insert_one({"_id": 1})
    empty = bson.Timestamp(0, 0)
    db.source.aggregate([{"$set": {"at": empty}}, {"$merge": {"into": "target", "whenMatched": mode}}])
    assert db.target.count_documents({"at": {"$gt": empty}}) == filled


def test_an_error_shows_no_removed_field(db):
    db.crates.insert_one({"_id": 1, "size": {"secret": 1, "height": 2}})
    pipeline = [{"$unset": "size.secret"}, {"$replaceWith": ["$size"]}, {"$set": {"size.secret": 5}}]
    with pytest.raises(OperationFailure, match="height") as failure:
        db.crates.aggregate(pipeline)
    assert "secret" not in str(failure.value)
