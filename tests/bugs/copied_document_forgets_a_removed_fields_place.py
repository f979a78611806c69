"""A field that one stage removes and a later one sets goes last, if an expression has copied its document in between.
MongoDB 6.0.5, on one server, returns it to its old place. The last case is a field that a bare inclusion found empty.

Cause: stages pass on the holes that removed fields leave (crates/document/src/pipeline/holes.rs), but no expression sees
one, so a value that an expression gives has none. In MongoDB any value may.
"""
from _answers import Case, aggregate, compare
from _cluster import run

CRATE = [{"_id": 1, "size": {"width": 1, "height": 2}}]
REMOVE, SET = {"$unset": "size.width"}, {"$set": {"size.width": 5}}
IN_PLACE = [{"_id": 1, "size": {"width": 5, "height": 2}}]

run(compare([
    Case("$replaceWith", CRATE, [aggregate(REMOVE, {"$replaceWith": "$$ROOT"}, SET)], IN_PLACE),
    Case("$group", CRATE, [aggregate(REMOVE, {"$group": {"_id": 1, "size": {"$first": "$size"}}}, SET)], IN_PLACE),
    Case("an inclusion", [{"_id": 1, "b": [], "c": 3, "z": 1}],
         [aggregate({"$set": {"b.b": "$c"}}, {"$project": {"c.a": 1, "z": 1}}, {"$set": {"c": 7}})], [{"_id": 1, "c": 7, "z": 1}]),
]))
