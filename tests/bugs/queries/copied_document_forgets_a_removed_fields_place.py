"""A field that one stage removed and a later one set went last, if an expression, `$facet` or an inclusion had copied its document in
between, or if `$setField` set it. MongoDB 8.3, on one server, returns it to its old place.

Cause: those did not pass on the holes that removed fields leave (crates/document/src/pipeline/holes.rs). After `$group`, MongoDB
itself gives either order, so either is right. See journal/bugs/queries/bug-copied_document_forgets_a_removed_fields_place.md.
"""
from _answers import Case, aggregate, compare
from _cluster import run

CRATE = [{"_id": 1, "size": {"width": 1, "height": 2}}]
REMOVE, SET = {"$set": {"size.width": "$$REMOVE"}}, {"$set": {"size.width": 5}}
IN_PLACE = [{"_id": 1, "size": {"width": 5, "height": 2}}]

run(compare([
    Case("$replaceWith", CRATE, [aggregate(REMOVE, {"$replaceWith": "$$ROOT"}, SET)], IN_PLACE),
    Case("$group", CRATE, [aggregate(REMOVE, {"$group": {"_id": 1, "size": {"$first": "$size"}}}, SET)], IN_PLACE,
         also_right=([{"_id": 1, "size": {"height": 2, "width": 5}}],)),
    Case("an inclusion", [{"_id": 1, "b": [], "c": 3, "z": 1}],
         [aggregate({"$set": {"b.b": "$c"}}, {"$project": {"c.a": 1, "z": 1}}, {"$set": {"c": 7}})], [{"_id": 1, "c": 7, "z": 1}]),
    Case("an included document", CRATE, [aggregate(REMOVE, {"$project": {"size": 1}}, SET)], IN_PLACE),
    Case("$facet", CRATE,
         [aggregate(REMOVE, {"$facet": {"x": [{"$limit": 1}]}}, {"$unwind": "$x"}, {"$replaceWith": "$x"}, SET)], IN_PLACE),
    Case("$setField", CRATE,
         [aggregate(REMOVE, {"$set": {"size": {"$setField": {"input": "$size", "field": "width", "value": 5}}}})], IN_PLACE),
    Case("a copy that is also measured", CRATE,
         [aggregate(REMOVE, {"$replaceWith": {"size": "$size", "bytes": {"$bsonSize": "$size"}}}, SET)],
         [{"size": {"width": 5, "height": 2}, "bytes": 17}]),
]))
