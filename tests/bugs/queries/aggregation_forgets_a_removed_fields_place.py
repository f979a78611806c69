"""In an aggregation, a field that one stage removes and a later one sets goes last. MongoDB returns it to its old place,
unless only exclusions had touched the stored document.

`$out` and `$merge` store that order, and equality of documents heeds it. The last case is what is left of it in updates.

Cause: MongoDB's stages pass on documents with holes where fields were. Here each gives plain BSON to the next,
which may run in another process. Only an update's stages keep holes (`Reshape::apply_all`), and only for fields that were there.
"""
from _answers import Case, aggregate, compare, find, find_ids, ids, update
from _cluster import run

CRATE = [{"_id": 1, "size": {"width": 1, "height": 2}}]
REMOVE, SET = {"$set": {"size.width": "$$REMOVE"}}, {"$set": {"size.width": 5}}

run(compare([
    Case("what $out stores", CRATE, [aggregate(REMOVE, SET, {"$out": "c"}), find_ids({"size": {"width": 5, "height": 2}})], ids(1)),
    Case("with a stage between", CRATE, [aggregate(REMOVE, {"$match": {"size.height": 2}}, SET)],
         [{"_id": 1, "size": {"width": 5, "height": 2}}]),
    Case("an update that includes a missing field", ids(1),
         [update({}, [{"$project": {"a.b": 1, "b.a": "$a"}}, {"$set": {"a": 1}}]), find()], [{"_id": 1, "a": 1, "b": {}}]),
]))
