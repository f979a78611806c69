"""Rewriting a query must not make it fail, or show what a view hides."""

import pytest
from bson import Binary, Regex
from harness import fails, ids

SCORE = {"$meta": "textScore"}
JOIN = {"$lookup": {"from": "sites", "localField": "site", "foreignField": "_id", "as": "joined"}}
HIDING = {
    "text": [{"$match": {"$text": {"$search": "crate -secret"}}}],
    "distance": [{"$geoNear": {"near": [0, 0], "distanceField": "away", "maxDistance": 1.4}}],
    "join": [JOIN, {"$unwind": "$joined"}],
    "expression": [{"$set": {"shown": {"$eq": ["$site", 1]}}}, {"$match": {"$expr": "$shown"}}],
}


@pytest.fixture
def claims(db):
    db.sites.insert_many([{"_id": 1}, {"_id": 3}])
    shown = {"_id": 1, "site": 1, "note": "crate", "at": [0, 0], "sum": "1", "a": 1, "b": 1}
    hidden = {"_id": 2, "site": 2, "note": "secret crate", "at": [1, 1], "sum": "a" * 40 + "!", "a": [1, 2], "b": [1, 2]}
    db.claims.insert_many([shown, hidden])
    db.claims.create_index([("note", "text")])
    db.claims.create_index([("at", "2d")])
    return db.claims


@pytest.mark.waybill_only
@pytest.mark.parametrize("way", HIDING)
def test_no_query_fails_on_a_document_that_a_view_hides(db, claims, way):
    view = db.create_collection("shown", viewOn=claims.name, pipeline=HIDING[way])
    costly = Regex(r"^(a+)+\1$")
    assert ids(view.find({"$expr": {"$toInt": "$sum"}})) == [1]
    assert ids(view.find({"sum": costly})) == ids(view.find({"sum": {"$in": [costly]}})) == []
    assert ids(view.find(sort=[("a", 1), ("b", 1)])) == [1]


def test_a_join_may_search_by_text_or_by_distance(db, claims):
    def joined(*stages):
        join = {"from": claims.name, "let": {"site": "$_id"}, "pipeline": list(stages), "as": "found"}
        return [ids(site["found"]) for site in db.sites.aggregate([{"$sort": {"_id": 1}}, {"$lookup": join}])]

    search = {"$text": {"$search": "crate secret"}}
    assert joined({"$match": search}, {"$sort": {"score": SCORE}}) == [[2, 1], [2, 1]]
    assert joined({"$match": {**search, "$expr": {"$eq": ["$site", "$$site"]}}}) == [[1], []]
    assert joined({"$geoNear": {"near": [2, 2], "distanceField": "away"}}, {"$limit": 1}) == [[2], [2]]


def test_a_client_cannot_send_the_clauses_that_rewriting_adds(claims):
    for clause in [
        {"$collation": Binary(bytes(9))},
        {"$and": [{"$positions": True}]},
        {"$measure": "textScore"},
        {"$geoIndexes": []},
        {"$geoNear": {"near": [0, 0]}},
        {"$text": {"$search": "crate", "$index": {"weights": {"sum": 1}}}},
    ]:
        for send in [claims.find_one, claims.count_documents, claims.delete_many]:
            with fails(2):
                send(clause)


def test_copies_of_one_array_are_parallel(db, claims):
    with fails(2):
        claims.aggregate([{"$set": {"copy": "$a"}}, {"$sort": {"a": 1, "copy.x": 1}}])
