"""Scores, distances and positions are fields that no client sees, and some collections have an index that none lists."""

import datetime

import pytest
from harness import fails, ids

CRATE = {"$text": {"$search": "crate"}}
SCORE = {"$meta": "textScore"}
SEARCH, SCORED = {"$match": CRATE}, {"$set": {"score": SCORE}}


def indexed(collection, **titles):
    collection.create_index([("title", "text")])
    collection.insert_many({"_id": id, "title": title, "at": [1, 1]} for id, title in titles.items())
    return collection


def scores(documents):
    return {it["_id"]: it.get("score") for it in documents}


CLOSED = {"$jsonSchema": {"properties": {"_id": {}, "title": {}, "at": {}}, "additionalProperties": False}}
COUNTED = {"$expr": {"$eq": [{"$size": {"$objectToArray": "$$ROOT"}}, 3]}}


@pytest.mark.parametrize("whole", [CLOSED, COUNTED, {**CLOSED, **COUNTED}])
def test_a_filter_of_the_whole_document_sees_no_measure(db, whole):
    claims = indexed(db.claims, a="crate")
    claims.create_index([("at", "2d")])
    assert ids(claims.find({**CRATE, **whole}, {"score": SCORE})) == ["a"]
    assert ids(claims.find({"at": {"$near": [0, 0]}, **whole})) == ["a"]
    nearest = {"$geoNear": {"near": [0, 0], "distanceField": "d", "query": whole}}
    assert ids(claims.aggregate([nearest, {"$match": {"d": {"$gt": 0}}}])) == ["a"]
    for between in [[], [{"$limit": 5}]]:
        assert ids(claims.aggregate([SEARCH, *between, {"$match": whole}, SCORED, {"$match": {"score": {"$gt": 0}}}])) == ["a"]


def test_each_document_of_a_union_keeps_the_score_of_its_own_search(db):
    claims, _ = indexed(db.claims, a="wet crate"), indexed(db.archive, b="crate")
    db.create_collection("crates", viewOn="archive", pipeline=[SEARCH])
    nested = {"coll": "archive", "pipeline": [{"$match": {"$text": {"$search": "drum"}}}, {"$unionWith": "crates"}]}
    for other in [{"coll": "archive", "pipeline": [SEARCH, {"$project": {"title": 1}}]}, "crates", nested]:
        found = list(claims.aggregate([SEARCH, {"$unionWith": other}, SCORED, {"$unset": ["title", "at"]}]))
        assert found == [{"_id": "a", "score": 0.75}, {"_id": "b", "score": 1.1}]


def test_only_a_document_that_matches_by_the_search_has_a_score(db):
    claims = indexed(db.claims, a="wet crate", b="crate")
    for branch in [{"$text": {"$search": "crate -wet"}}, {**CRATE, "title": {"$ne": "wet crate"}}]:
        assert scores(claims.find({"$or": [branch, {"_id": "a"}]}, {"score": SCORE})) == {"a": None, "b": 1.1}


def test_a_join_reads_the_scores_of_a_view(db):
    claims = indexed(db.claims, a="wet crate", b="crate")
    db.create_collection("crates", viewOn="claims", pipeline=[SEARCH])
    join = {"from": "crates", "localField": "_id", "foreignField": "_id", "as": "j", "pipeline": [SCORED]}
    assert scores(claims.aggregate([{"$lookup": join}, {"$replaceWith": {"$first": "$j"}}])) == {"a": 0.75, "b": 1.1}


def test_a_query_and_a_further_view_read_the_scores_of_a_view(db):
    indexed(db.claims, a="wet crate", b="crate")
    crates = db.create_collection("crates", viewOn="claims", pipeline=[SEARCH])
    scored = db.create_collection("scored", viewOn="crates", pipeline=[SCORED])
    for found in [crates.aggregate([SCORED]), crates.find({}, {"score": SCORE}), scored.find()]:
        assert scores(found) == {"a": 0.75, "b": 1.1}


def test_an_accumulator_sorts_by_a_score(db):
    order = {"sortBy": {"score": SCORE}, "output": "$_id"}
    group = {"$group": {"_id": None, "best": {"$top": order}, "last": {"$bottomN": {**order, "n": 1}}}}
    claims = indexed(db.claims, a="wet crate", b="crate")
    assert list(claims.aggregate([SEARCH, group])) == [{"_id": None, "best": "b", "last": ["a"]}]


@pytest.mark.parametrize("unusable", [{"hidden": True}, {"collation": {"locale": "en"}}, {"partialFilterExpression": {"state": "failed"}}])
def test_an_index_that_cannot_serve_leaves_a_capped_collection_in_order(db, unusable):
    jobs = db.create_collection("jobs", capped=True, size=1 << 20)
    jobs.create_index("state", **unusable)
    jobs.insert_many({"_id": id, "state": "new"} for id in "kcta")
    assert ids(jobs.find({"state": "new"}, batch_size=2)) == [*"kcta"]
    assert jobs.find_one_and_update({"state": "new"}, {"$set": {"state": "run"}})["_id"] == "k"


def test_no_filter_or_hint_sees_a_position(db):
    jobs, position = db.create_collection("jobs", capped=True, size=1 << 20), "\x01position"
    jobs.insert_one({"_id": 1})
    for filter in [{position: {"$exists": False}}, {position: None}, {"$expr": {"$not": f"${position}"}}]:
        assert ids(jobs.find(filter)) == [1]
    with fails(2):
        jobs.find_one(hint=[(position, 1)])


@pytest.mark.waybill_only
@pytest.mark.parametrize("value", ["bay 7", 1 << 40])
def test_no_write_gives_a_capped_collection_a_field_named_like_its_position(db, value):
    jobs, own = db.create_collection("jobs", capped=True, size=1 << 20), {"\x01position": value}
    jobs.insert_one({"_id": 1})
    db.source.insert_one({"_id": 1, "n": 1})
    for write in [
        lambda: jobs.insert_one({"_id": 2, **own}),
        lambda: jobs.replace_one({"_id": 1}, own),
        lambda: jobs.update_many({}, {"$set": own}),
        lambda: jobs.find_one_and_update({"_id": 1}, [{"$set": own}]),
        lambda: jobs.update_one({"_id": 2}, {"$setOnInsert": own}, upsert=True),
        lambda: db.source.aggregate([{"$set": own}, {"$merge": "jobs"}]),
        lambda: db.source.aggregate([{"$set": {"_id": 2, **own}}, {"$merge": "jobs"}]),
    ]:
        with fails(2):
            write()
    restored = db.command("insert", "jobs", documents=[{"_id": 3, "\x01position": "bay 7"}], allowTwins=True)
    assert restored["writeErrors"][0]["code"] == 2 and list(jobs.find()) == [{"_id": 1}]


@pytest.mark.waybill_only
def test_an_ordinary_collection_shows_a_field_with_a_hidden_name_or_fails(db):
    claims, own = indexed(db.claims, a="box"), {"_id": "b", "\x01position": 7, "title": "crate", "\x01textScore": 9}
    with claims.watch() as stream:
        claims.insert_one(own)
        assert stream.next()["fullDocument"] == claims.find_one(CRATE) == own
    with fails(2):
        claims.find_one(CRATE, {"score": SCORE})
    with fails(2):
        claims.insert_one({"_id": "c", "\x01position": 1 << 40})


def test_a_hint_sees_only_the_listed_indexes_of_a_time_series(db):
    readings = db.create_collection("readings", timeseries={"timeField": "at"})
    readings.insert_one({"_id": 1, "at": datetime.datetime(2026, 3, 1)})
    for hint in ["$time", [("at", 1)]]:
        with fails(2):
            readings.find_one(hint=hint)
    readings.create_index("at")
    assert ids(readings.find(hint=[("at", 1)])) == [1]
