"""Scores, distances and positions are fields that no client sees, and some collections have an index that none lists."""

import pytest
from harness import ids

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


def test_an_accumulator_sorts_by_a_score(db):
    order = {"sortBy": {"score": SCORE}, "output": "$_id"}
    group = {"$group": {"_id": None, "best": {"$top": order}, "last": {"$bottomN": {**order, "n": 1}}}}
    claims = indexed(db.claims, a="wet crate", b="crate")
    assert list(claims.aggregate([SEARCH, group])) == [{"_id": None, "best": "b", "last": ["a"]}]
