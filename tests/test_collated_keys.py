"""Keys that a collation makes equal, in upserts, twins and moves."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from bson import MinKey
from harness import TRANSIENT, fails

pytestmark = pytest.mark.waybill_only

CASELESS, SIMPLE = {"locale": "en", "strength": 2}, {"locale": "simple"}


def move(pallets, key, group):
    pallets.database.client.admin.command("moveChunk", pallets.full_name, find=key, to=group)


def two_ranges(db, path, **options):
    """Keys that begin with a capital are in g0, and the others in g1."""
    pallets = db.create_collection("pallets", **options)
    db.client.admin.command("shardCollection", pallets.full_name, key={path: 1}, collation=SIMPLE)
    db.client.admin.command("split", pallets.full_name, middle={path: "a"})
    move(pallets, {path: MinKey()}, "g0")
    move(pallets, {path: "a"}, "g1")
    return pallets


@pytest.mark.parametrize("is_default", [True, False])
@pytest.mark.parametrize(("key", "given"), [("site", "site"), ("_id", "_id"), ("site", "_id")])
def test_racing_upserts_of_one_key_make_one_document_however_they_spell_it(db, key, given, is_default):
    pallets = two_ranges(db, key, collation=CASELESS if is_default else SIMPLE)

    def visit(name):
        update = {"$inc": {"visits": 1}} | ({"$setOnInsert": {"site": name}} if given == "_id" else {})
        pallets.update_one({given: name}, update, upsert=True, collation=None if is_default else CASELESS)

    with ThreadPoolExecutor(4) as pool:
        for number in range(20):
            list(pool.map(visit, [f"{name}{number}" for name in ("oslo", "OSLO", "oslo", "Oslo")]))
    assert [pallet["visits"] for pallet in pallets.find()] == [4] * 20


@pytest.mark.waybill_only
@pytest.mark.parametrize("key", [None, "_id", "site"])
@pytest.mark.parametrize("method", ["update_one", "update_many", "find_one_and_update"])
def test_a_transactions_upsert_conflicts_with_another_spelling_that_came_after_its_snapshot(db, key, method):
    pallets = two_ranges(db, key) if key else db.create_collection("pallets")

    def visit(name, session=None):
        getattr(pallets, method)({"_id": name}, {"$inc": {"visits": 1}}, upsert=True, collation=CASELESS, session=session)

    with db.client.start_session() as session:
        session.start_transaction()
        assert pallets.find_one(session=session) is None
        visit("oslo")
        with fails(112, TRANSIENT):
            visit("OSLO", session)
        session.abort_transaction()
        session.with_transaction(lambda it: visit("OSLO", it))
    assert list(pallets.find()) == [{"_id": "oslo", "visits": 2}]


def test_a_capped_collection_takes_a_collated_upsert_by_id(db):
    log = db.create_collection("log", capped=True, size=4096)
    for name in ("oslo", "OSLO"):
        log.update_one({"_id": name}, {"$inc": {"visits": 1}}, upsert=True, collation=CASELESS)
    assert list(log.find()) == [{"_id": "oslo", "visits": 2}]


@pytest.mark.parametrize("alike", [0, 9, 40])
def test_records_of_several_shapes_are_sorted_under_a_collation(db, alike):
    start, names = {f"n{place}": 0 for place in range(alike)}, ["email", "phone", "url"]
    records = [{**start, names[number % 3]: hashlib.sha256(bytes(number)).hexdigest()} for number in range(3000)]
    lists = db.create_collection("lists", collation={"locale": "es"})
    lists.insert_one({"records": records})
    found = lists.aggregate([{"$project": {"records": {"$sortArray": {"input": "$records", "sortBy": 1}}}}]).next()
    assert found["records"] == sorted(records, key=lambda record: list(record.items()))


def test_racing_upserts_by_the_shard_keys_subdocument_make_one_document(db):
    pallets = two_ranges(db, "site.name")
    with ThreadPoolExecutor(4) as pool:
        for number in range(20):
            list(pool.map(lambda site: pallets.update_one({"site": site}, {"$inc": {"visits": 1}}, upsert=True), [{"name": f"oslo{number}"}] * 4))
    assert [pallet["visits"] for pallet in pallets.find()] == [4] * 20


def test_an_open_transactions_upsert_holds_up_no_other_of_its_shard_key(db):
    pallets = two_ranges(db, "site", collation=CASELESS)
    with db.client.start_session() as session, session.start_transaction(), pymongo.timeout(20):
        for serial, within in enumerate([session, None]):
            pallets.update_one({"site": "oslo", "serial": serial}, {"$set": {"paid": True}}, upsert=True, session=within)
    assert pallets.count_documents({}) == 2


def test_an_upsert_by_id_finds_another_spelling_in_another_group(db):
    pallets = two_ranges(db, "_id", collation=CASELESS)
    pallets.insert_one({"_id": "oslo", "version": 2})
    with fails(11000):
        pallets.update_one({"_id": "OSLO", "version": 1}, {"$inc": {"version": 1}}, upsert=True)


@pytest.mark.parametrize("group", ["g0", "g1"])
def test_a_new_shard_key_is_refused_only_if_a_collated_twin_has_it(db, group):
    pallets = two_ranges(db, "site", collation=CASELESS)
    pallets.insert_many([{"_id": "p", "site": "Riga"}, {"_id": "P", "site": "oslo"}])
    move(pallets, {"site": "oslo"}, group)
    with fails(11000):
        pallets.update_one({"site": "oslo"}, {"$set": {"site": "Riga"}})
    assert pallets.update_one({"site": "oslo"}, {"$set": {"site": "Bern"}}).modified_count == 1
    assert [pallet["site"] for pallet in pallets.find({"_id": "p"})] == ["Bern", "Riga"]


@pytest.mark.parametrize(
    ("key", "collation", "twins"),
    [
        ("site", CASELESS, [("p", "Riga"), ("p", "oslo")]),
        ("site", CASELESS, [("p", "OSLO"), ("P", "oslo")]),
        ("site", CASELESS, [(7, "OSLO"), (7, "oslo")]),
        ("_id", CASELESS, [("P", "oslo"), ("p", "oslo")]),
        ("site", SIMPLE, [(7, "Riga"), (7, "oslo")]),
    ],
)
def test_no_move_changes_which_twin_comes_first(db, key, collation, twins):
    pallets = two_ranges(db, key, collation=collation)
    first, second = twins = [{"_id": id, "site": site, "place": place} for place, (id, site) in enumerate(twins)]
    pallets.insert_many(twins)
    by_id, tied = {"_id": second["_id"]}, [("site", -1)] if first["site"].lower() == second["site"] else [("absent", 1)]
    for twin, group in [(first, "g0"), (first, "g1"), (second, "g0"), (first, "g0")]:
        move(pallets, {key: twin[key]}, group)
        for sort in (None, tied):
            assert [pallet["place"] for pallet in pallets.find(by_id, {"place": 1, "_id": 0}, sort=sort)] == [0, 1]
            assert pallets.find_one(by_id, sort=sort)["place"] == 0
            assert pallets.find_one_and_update(by_id, {"$inc": {"visits": 1}}, sort=sort)["place"] == 0
        assert pallets.aggregate([{"$match": by_id}, {"$group": {"_id": 0, "all": {"$push": "$place"}}}]).next()["all"] == [0, 1]


def test_find_and_modify_projects_by_the_default_collation(db):
    teams = db.create_collection("teams", collation=CASELESS)
    teams.insert_one({"_id": 1, "owner": "ADA", "members": ["Bob", "ADA"]})
    for projection, shown in [({"members.$": 1}, {"members": ["ADA"]}), ({"mine": {"$in": ["$owner", ["Zoe", "ada", "Bob"]]}}, {"mine": True})]:
        assert teams.find_one_and_update({"members": "ada"}, {"$inc": {"visits": 1}}, projection) == {"_id": 1} | shown
    assert teams.find_one_and_delete({}, {"mine": {"$eq": ["$owner", "ada"]}}, collation=SIMPLE) == {"_id": 1, "mine": False}


@pytest.mark.parametrize("options", [{"collation": CASELESS}, {"capped": True, "size": 4096}])
def test_an_update_of_many_upserts_when_its_collection_adds_to_its_query(db, options):
    users = db.create_collection("users", **options)
    with pymongo.timeout(30):
        assert users.update_many({"login": "ada"}, {"$set": {"active": True}}, upsert=True).upserted_id


def test_short_words_are_sought_beside_the_largest_documents(db):
    claims = db.create_collection("claims", collation=CASELESS)
    notes = ["LATE", "late again " * (1 << 20), "опоздал " * (1 << 19), [f"tag{number}" for number in range(600_000)]]
    claims.insert_many({"_id": id, "note": note} for id, note in enumerate(notes))
    assert claims.distinct("_id", {"note": {"$in": ["late", "lost"]}}) == [0]


def test_a_comparison_is_charged_for_the_accents_after_its_last_letter(db):
    db.notes.insert_one({"text": "a" + "\u0301\u0316" * 500_000})
    with fails(146):
        db.notes.find_one({"text": {"$gt": "z"}}, collation=CASELESS)


@pytest.mark.parametrize("write", [pymongo.UpdateOne, pymongo.UpdateMany])
def test_a_bad_collation_fails_only_its_own_statement(db, write):
    writes = [write({"site": "oslo"}, {"$inc": {"n": 1}}, upsert=True, collation=it) for it in ({"locale": "zz"}, None)]
    for pallets in (two_ranges(db, "site", collation=CASELESS), db.missing):
        with pytest.raises(pymongo.errors.BulkWriteError, match="is invalid in") as caught:
            pallets.bulk_write(writes, ordered=False)
        assert [error["index"] for error in caught.value.details["writeErrors"]] == [0] and pallets.find_one()["n"] == 1


def test_a_collated_time_series_is_sharded_by_the_fields_of_its_own_index(db):
    readings = db.create_collection("readings", timeseries={"timeField": "at", "metaField": "site"}, collation=CASELESS)
    db.client.admin.command("shardCollection", readings.full_name, key={"site": 1, "at": 1}, collation=SIMPLE)
    assert set(readings.index_information()) == {"site_1_at_1", "site_1_at_1_simple"}
