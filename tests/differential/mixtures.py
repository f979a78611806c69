"""Families in which features meet: hints with special indexes, scores with other collections, and `$merge` with collations."""

from random import choice, randint, sample

from . import commands, special
from .special import SCORE, STRINGS, WEAK
from .values import chance, small, some

BY_ID = {"$sort": {"_id": 1}}
WORDS = ["crate", "crates", "wet", "drum", "damaged", "door"]


def aggregate(stages, on="main", **options):
    return {"command": {"aggregate": on, "pipeline": stages, "cursor": {}, **options}}


def hints():
    """MongoDB refuses most of these hints, so it is asked without them."""

    def point():
        return {"type": "Point", "coordinates": [randint(0, 2), randint(0, 2)]}

    ends = {"from": "2dsphere", "to": "2dsphere"}
    keys = [{"$**": 1}, {"a.$**": 1}, {"k": 1, "b.$**": 1}, ends, {"k": 1, **ends}, {"a": "text"}, {"k": 1, "$**": "text"}]
    collections = commands.collections()
    for document in collections["main"]:
        document.update({end: point() for end in ends if chance(0.6)})

    def by_place(main):
        filter = {choice([*ends]): {"$geoIntersects": {"$geometry": point()}}, **choice([{}, commands.key_filter()])}
        return {"command": {"find": "main", "filter": filter, "sort": {"_id": 1}}}

    def make(main):
        case = choice([by_place, commands.find, commands.unsorted_find, commands.count, commands.delete])(main)
        return {**case, "hint": "needed"}

    return {"collections": collections, "indexes": [{"name": "needed", "key": choice(keys)}]}, make


def scores():
    """It leaves out where MongoDB itself loses a score: after `$redact`, and unless it is set straight after a union."""

    def search():
        return {"$text": {"$search": " ".join([*sample(WORDS, 2), *some(lambda: "-" + choice(WORDS), 0, 1)])}}

    def whole():
        closed = {"$jsonSchema": {"maxProperties": randint(2, 4)}}
        counted = {"$expr": {"$lte": [{"$size": {"$objectToArray": "$$ROOT"}}, randint(2, 4)]}}
        return choice([closed, counted, {**closed, **counted}])

    def first():
        return {"$match": choice([search(), search(), {**search(), **whole()}])}

    def between():
        stages = [{"$match": whole()}, {"$project": {"k": 1}}, {"$unset": "a"}, {"$set": {"was": "$$ROOT"}}, {"$limit": 99}]
        stages += [{"$replaceWith": {"_id": "$_id", "k": "$k"}}, {"$set": {"bytes": {"$bsonSize": "$$ROOT"}}}, {"$unwind": "$k"}]
        return sample(stages, randint(0, 2))

    def documents(ids):
        return [{"_id": id, "k": randint(0, 3), "a": " ".join(some(lambda: choice(WORDS), 1, 4))} for id in ids]

    views = {"found": {"viewOn": "other", "pipeline": [first(), *between()]}}
    views["scored"] = {"viewOn": "found", "pipeline": [{"$set": {"s": SCORE}}]}
    collections = {"main": documents(range(10)), "other": documents(range(10, 20))}

    def make(main):
        scored, inner = {"$set": {"s": SCORE}}, choice([("other", [first()]), ("found", [])])
        union = {"$unionWith": {"coll": inner[0], "pipeline": [*inner[1], *between()]}}
        on = {"localField": "k", "foreignField": "k"} if inner[0] == "found" and chance(0.7) else {}
        join = {"$lookup": {"from": inner[0], **on, "pipeline": [*inner[1], *between(), scored, BY_ID], "as": "j"}}
        ranking = {"s": SCORE, "_id": 1}
        best = {"$group": {"_id": "$k", "ids": {choice(["$topN", "$bottomN"]): {"n": 2, "sortBy": ranking, "output": "$_id"}}}}
        endings = [[BY_ID], [scored, BY_ID], [scored, BY_ID]]
        middle = choice([[], [union, scored], [join]])
        if union not in middle:
            endings += [[{"$sort": ranking}, {"$limit": 4}]]
            endings += [[best, BY_ID], [{"$facet": {"with": [scored, BY_ID], "without": [BY_ID]}}]]
        rest = [*between(), *middle, *between(), *choice(endings)]
        either = {"$or": [{**search(), **choice([{}, {"k": small()}])}, {"_id": {"$lt": 5}}]}
        find = {"find": "main", "filter": choice([either, first()["$match"]]), "projection": {"s": SCORE}, "sort": {"_id": 1}}
        find = choice([find, find, {**find, "find": "found", "filter": {}}])
        return choice([aggregate([first(), *rest]), aggregate([first(), *rest]), aggregate(rest, choice([*views])), {"command": find}])

    return {"collections": collections, "views": views, "indexes": [{"name": "needed", "key": {"a": "text"}}]}, make


def merges():
    collation = choice([{}, *({"collation": it} for it in WEAK[:2])])
    options = choice([{}, collation])
    main = [{"_id": id, "on": id, "to": choice(STRINGS[1:9]), "a": small()} for id in range(choice([4, 25]))]
    other = [{"_id": f"was {text}", "on": text, "n": 0} for text in sample(["A", "ab", "z"], 2)]
    index = {"name": "needed", "key": {"on": 1}, "unique": True, **collation}

    def make(main):
        counted = [{"$set": {"n": {"$add": [{"$ifNull": ["$n", 0]}, 1]}, "last": "$$new.a"}}]
        matched = choice(["replace", "keepExisting", "merge", counted, counted])
        merge = {"into": "other", "on": "on", "whenMatched": matched, "whenNotMatched": choice(["insert", "insert", "discard"])}
        # A result with no `_id` would be given a random one, and one with another `_id` cannot replace its match.
        if matched in ("replace", "merge"):
            merge["whenNotMatched"] = "discard"
        shape = {"on": "$to", "a": 1, "_id": int(merge["whenNotMatched"] == "insert")}
        if options == collation and chance(0.5):
            shape, merge = {"_id": "$to", "on": 1, "a": 1}, {**merge, "on": "_id", "whenNotMatched": "insert"}
        return aggregate([{"$sort": {"_id": choice([1, -1])}}, {"$project": shape}, {"$merge": merge}], **collation)

    return {"collections": {"main": main, "other": other}, "indexes": [index], "options": options}, make


FAMILIES = {**special.FAMILIES, **{family.__name__: family for family in (hints, scores, merges)}}
