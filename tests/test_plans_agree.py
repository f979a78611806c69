"""No plan, hint or change of indexes alters which documents match: a query is right, or it fails."""

import pytest
from harness import ids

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
