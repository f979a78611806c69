"""Data and commands for collations, places, text and wildcard indexes, capped collections and time series. `--family` chooses one.

A family gives a data set, and a function that makes a command for it.
"""

import datetime
import json
import math
from random import choice, randint, sample, uniform

from . import commands, values
from .values import chance, pick, small, some

SCORE = {"$meta": "textScore"}
# No two that a collation makes equal may stand for each other in an answer, so only tests and sorts go by the weak ones.
WEAK = [{"locale": "en", "strength": 1}, {"locale": "en", "strength": 2}, {"locale": "de", "alternate": "shifted"}]
STRICT = [{"locale": "nb"}, {"locale": "en", "numericOrdering": True, "caseFirst": "upper"}, {"locale": "fr_CA"}]
STRINGS = ["", "a", "A", "á", "ab", "Ab", "a b", "B", "b", "å", "aa", "z", "9", "12", "côte", "coté"]
WORDS = """pallet Pallets palletised ship shipping Shipped ships crate CRATES café cafe Café über the and of an don't
    can't will damaged damage wet-goods door_4 3.5 naïve running runs Häuser Haus laufen chevaux cheval skip skipene""".split()


def stringy(item):
    """With strings in place of many of its values."""
    if isinstance(item, dict):
        return {name: inner if name == "_id" else stringy(inner) for name, inner in item.items()}
    if isinstance(item, list):
        return [stringy(inner) for inner in item]
    return choice(STRINGS) if isinstance(item, str) or chance(0.6) else item


def string_filter():
    def text():
        return choice(STRINGS)

    tests = [text(), {"$in": some(text, 1, 4)}, {"$gt": text()}, {"$gte": text(), "$lt": text()}, {"$ne": text()}]
    tests += [{"$regex": "^a"}, {"$elemMatch": {"$lte": text()}}, {"$all": some(text, 1, 2)}, {"a": text()}, [text()]]
    return {choice(["k", *values.NAMES, "a.b"]): choice(tests)}


def collations():
    is_weak = chance(0.5)
    own, other = sample(WEAK if is_weak else STRICT, 2)
    options = choice([{}, {"collation": own}])

    def given():
        return choice([{}, {"collation": own}, {"collation": own}, {"collation": other}, {"collation": {"locale": "simple"}}])

    indexes = [{**index, **given()} for index in commands.indexes()]
    data = {"collections": stringy(commands.collections()), "indexes": indexes, "options": options}

    def find(main):
        sort = {choice(["k", *values.NAMES]): choice([1, -1]), "_id": 1}
        projection = choice([{}, {}, {"a": {"$elemMatch": {"$in": sample(STRINGS, 5)}}}, {"x": {"$lt": ["$k", "B"]}}])
        window = {name: randint(1, 5) for name in ("limit", "batchSize") if chance(0.3)}
        filter = choice([string_filter(), string_filter(), {}, {"$or": some(string_filter, 2, 3)}])
        return {"command": {"find": "main", "filter": filter, "sort": sort, "projection": projection, **window}}

    def update(main):
        name, text = choice(values.NAMES), choice(STRINGS)
        changes = [{"$addToSet": {name: text}}, {"$pull": {name: text}}, {"$pullAll": {name: sample(STRINGS, 5)}}]
        changes += [{"$min": {name: text}}, {"$push": {name: {"$each": [text], "$sort": 1}}}, {"$set": {"d": 1}}]
        filter = {**string_filter(), name: {"$type": "array"}} if chance(0.5) else string_filter()
        return {"command": {"update": "main", "updates": [{"q": filter, "u": choice(changes), "multi": True}]}}

    def summary(main):
        count = {"$group": {"_id": "$k", "n": {"$sum": 1}, "least": {"$min": "$_id"}}}
        join = {"$lookup": {"from": "other", "localField": "k", "foreignField": choice(["k", "a"]), "as": "j"}}
        stages = choice([[count, {"$unset": "_id"}], [join, {"$project": {"j": "$j._id"}}]])
        return {"command": {"aggregate": "main", "pipeline": [{"$match": string_filter()}, *stages], "cursor": {}}, "loose": True}

    makers = [find, find, find, update, summary, commands.find, commands.count, commands.delete]
    makers += [] if is_weak else [commands.distinct, commands.ordered_pipeline, commands.loose_pipeline, commands.report]

    def make(main):
        case = choice(makers)(main)
        for statement in case["command"].get("updates") or case["command"].get("deletes") or [case["command"]]:
            statement.update(given())
        return case

    return data, make


def places():
    is_flat = chance(0.35)
    (x, y), size = choice([(10, 59), (0, 0), (-70, -30)] + [(179.5, 5), (40, 84)] * (not is_flat)), choice([0.01, 2])

    def pair(at=None, reach=1):
        east, north = (middle + uniform(-size, size) * reach for middle in at or (x, y))
        return [(east + 180) % 360 - 180, north]

    def ring(at, reach):
        corners = randint(4, 8)
        spokes = [(2 * math.pi * corner / corners, size * reach * uniform(0.6, 1)) for corner in range(corners)]
        ring = [pair((at[0] + length * math.cos(angle), at[1] + length * math.sin(angle)), 0) for angle, length in spokes]
        return (ring + ring[:1])[:: choice([1, -1])]

    def shape(kind, coordinates):
        return {"type": kind, "coordinates": coordinates}

    def point():
        return shape("Point", pair())

    def rings(at, reach):
        return [ring(at, reach), *([ring(at, reach / 4)] if chance(0.3) else [])]

    def path(at):
        return some(lambda: pair(at, 0.3), 2, 4)

    def line():
        return shape("LineString", path(pair()))

    def area(reach):
        return choice([shape("Polygon", rings(pair(), reach)), shape("MultiPolygon", [rings(pair(), reach)])])

    def several():
        return choice([shape("MultiPoint", path(pair())), shape("MultiLineString", [path(pair()), path(pair())])])

    def mixture():
        return {"type": "GeometryCollection", "geometries": [point(), line(), area(0.2)]}

    kinds = [pair, pair, lambda: dict(zip("xy", pair(), strict=False))]
    if is_flat:
        kinds += [lambda: [pair(), pair()]] * randint(0, 1)
    else:
        kinds += [point] + [line, lambda: area(0.3), several, mixture] * randint(0, 1)
    main = [{"_id": id, "k": small(), **({"at": choice(kinds)()} if chance(0.9) else {})} for id in range(choice([12, 60]))]
    keys = [{"at": "2d"}, {"at": "2d", "k": 1}] if is_flat else [{"at": "2dsphere"}, {"k": 1, "at": "2dsphere"}]
    data = {"collections": {"main": main, "other": []}, "indexes": [{"name": "needed", "key": choice(keys)}]}

    def degrees():
        return uniform(0, size * 1.5)

    # MongoDB finds no plan without a test of an index's first field.
    untested = [{}, {}] * (next(iter(data["indexes"][0]["key"])) == "at")

    def others():
        return choice([*untested, {"k": small()}, {"k": {"$in": [0, 2]}}, {"k": {"$gt": 0}}])

    def centre():
        """An operator, its point, and the length of a degree in its units."""
        return choice([("$nearSphere", pair(), math.radians(1)), ("$near", pair(), 1) if is_flat else ("$near", point(), 111_000)])

    def within(main):
        figures = [{"$box": [pair(), pair()]}, {"$center": [pair(), degrees()]}, {"$polygon": some(pair, 3, 6)}]
        figures += [{"$centerSphere": [pair(), math.radians(degrees())]}, {"$geometry": area(1)}, {"$geometry": area(1)}]
        crossed = choice([point(), line(), area(0.7), several(), mixture()])
        test = choice([{"$geoWithin": choice(figures)}, {"$geoIntersects": {"$geometry": crossed}}])
        filter = {"at": test if chance(0.9) else {"$not": test}, **others()}
        return {"command": {"find": "main", "filter": filter, "sort": {"_id": 1}, "projection": {"_id": 1}}}

    def near(main):
        operator, at, unit = centre()
        limits = {name: degrees() * unit * share for name, share in [("$minDistance", 0.3), ("$maxDistance", 1)] if chance(0.4)}
        test = {operator: {"$geometry": at, **limits}} if isinstance(at, dict) else {operator: at, **limits}
        filter, window = {"at": test, **others()}, {name: randint(1, 5) for name in ("skip", "limit", "batchSize") if chance(0.3)}
        if len(kinds) > 4:
            # Polygons that hold the point tie.
            return {"command": {"find": "main", "filter": filter, "projection": {"_id": 1}}, "loose": True}
        find = {"find": "main", "filter": filter, **window, **choice([{}, {"projection": {"k": 1}}, {"sort": {"_id": -1}}])}
        return {"command": find if chance(0.8) else {"findAndModify": "main", "query": filter, "update": {"$set": {"d": 1}}}}

    def stage(main):
        operator, at, unit = centre()
        options = {"query": others(), "maxDistance": degrees() * unit, "distanceMultiplier": 2.5, "key": "at"}
        options = {name: option for name, option in options.items() if name == "query" or chance(0.4)}
        first = {"near": at, "spherical": operator == "$nearSphere", "distanceField": "d.far", **options}
        rounded = {"$project": {"_id": 0, "far": {"$round": [{"$divide": ["$d.far", unit]}, 6]}}}
        rest, variables = [{"$limit": randint(1, 70)}, rounded], {"at": at, "most": degrees() * unit}
        named = [{"$geoNear": {**first, "near": "$$at", **choice([{}, {"maxDistance": "$$most"}])}}, *rest]
        join = {"from": "main", "let": {"at": "$from", "most": variables["most"]}, "pipeline": named, "as": "j"}
        joined = [{"$match": {"_id": 0}}, {"$project": {"from": {"$literal": at}}}, {"$lookup": join}]
        ways = [{"pipeline": [{"$geoNear": first}, *rest]}, {"pipeline": named, "let": variables}, {"pipeline": joined}]
        return {"command": {"aggregate": "main", **choice(ways), "cursor": {}}}

    return data, lambda main: choice([within, within, near, stage])(main)


def text():
    def sentence():
        return choice([" ", ", "]).join(some(lambda: choice(WORDS), 1, 7))

    def language(name="language"):
        return {name: choice(["german", "fr", "none", "nb"])} if chance(0.15) else {}

    def field():
        return pick(5, sentence, 1, lambda: some(field), 1, lambda: {"c": sentence(), **language()}, 1, small)

    main = [{"_id": id, "k": small(), "a": field(), "b": field(), **language()} for id in range(choice([12, 40]))]
    key = choice([{"a": "text"}, {"a": "text", "b.c": "text", "k": 1}, {"$**": "text"}, {"k": 1, "a": "text", "b": "text"}])
    options = {**choice([{}, {"weights": {"b": 5}}]), **choice([{}, {}, {"default_language": choice(["german", "none"])}])}
    data = {"collections": {"main": main, "other": []}, "indexes": [{"name": "needed", "key": key, **options}]}

    def make(main):
        def phrase():
            return '"' + " ".join(some(lambda: choice(WORDS), 1, 2)) + '"'

        def part():
            return choice(["", "", "", "-"]) + (choice(WORDS) if chance(0.85) else phrase())

        flags = {name: True for name in ("$caseSensitive", "$diacriticSensitive") if chance(0.15)}
        search = {"$search": " ".join(some(part, 1, 4)), **flags, **language("$language")}
        filter = {"$text": search, **({"k": small()} if next(iter(key)) == "k" or chance(0.2) else {})}
        find, score = {"find": "main", "filter": filter}, {"$set": {"s": SCORE}}
        best = [{"$sort": {"s": SCORE}}, {"$limit": 3}, {"$project": {"_id": 0, "s": SCORE}}]
        rest = [best, [{"$project": {"k": 1}}, score], [{"$replaceWith": {"was": "$$ROOT"}}, score], [{"$count": "n"}]]
        rest += [[score, {"$match": {"s": {"$gt": 0.8}}}], [{"$facet": {"best": best, "all": [{"$match": {"k": 1}}]}}]]
        aggregate = {"aggregate": "main", "pipeline": [{"$match": filter}, *choice(rest)], "cursor": {}}
        change = choice([{"remove": True}, {"update": {"$set": {"a": sentence()}}, "new": chance(0.5)}])
        shown = {"sort": choice([{"s": SCORE, "_id": 1}, {"_id": 1}]), "fields": choice([{}, {"s": SCORE}, {"k": 1, "s": SCORE}])}
        return choice(
            [
                {"command": {"findAndModify": "main", "query": filter, **shown, **change}},
                {"command": {**find, "sort": {"_id": 1}, "projection": choice([{"_id": 1}, {"_id": 1, "s": SCORE}, {"s": SCORE}])}},
                {"command": {**find, "sort": {"s": SCORE}, "limit": 4, "projection": {"_id": 0, "z": 1, "s": SCORE}}},
                {"command": aggregate, "loose": True},
                {"command": choice([{"count": "main", "query": filter}, {"delete": "main", "deletes": [{"q": filter, "limit": 0}]}])},
            ]
        )

    return data, make


def wildcards():
    everything = {"key": {"$**": 1}}
    indexes = [everything, everything, {"key": {"a.$**": 1}}, {"key": {"k": 1, "b.$**": -1}}]
    indexes += [{**everything, "wildcardProjection": {"a.b": flag, "c": flag}} for flag in (0, 1)]
    data = {"collections": commands.collections(), "indexes": [{"name": "all", **choice(indexes)}]}

    def page(main):
        path = choice(["k", *values.NAMES, "a.b"])
        filter, sort = {path: {choice(["$gte", "$lt"]): small()}}, {path: choice([1, -1])}
        # Documents may tie, so only the least or the greatest numbers are compared.
        stages = [{"$match": filter}, {"$sort": sort}, {"$match": {path.split(".")[0]: {"$not": {"$type": "array"}}, path: {"$not": {"$type": "array"}}}}]
        stages += [{"$limit": randint(1, 4)}, {"$project": {"_id": 0, "x": f"${path}"}}]
        return {"command": {"aggregate": "main", "pipeline": stages, "cursor": {}}, "loose": True}

    return data, lambda main: choice([page, commands.find, commands.unsorted_find, commands.count, commands.delete])(main)


def capped():
    main = [{"_id": id, "k": small(), "a": small()} for id in sample(range(40), 30)]
    options = {"capped": True, "size": 1 << 20, "max": choice([1, 7, 50])}
    data = {"collections": {"main": main, "other": []}, "indexes": [{"name": "by_a", "key": {"a": 1}}], "options": options}

    def make(main):
        filter, order = choice([{}, {"k": small()}, {"k": {"$ne": small()}}]), {"$natural": choice([1, -1])}
        window = {name: randint(1, 5) for name in ("skip", "limit", "batchSize") if chance(0.4)}
        find = {"find": "main", "filter": filter, **choice([{}, {"sort": order}, {"hint": order}]), **window}
        first = {"findAndModify": "main", "query": filter, "sort": order, **choice([{"remove": True}, {"update": {"$inc": {"a": 1}}}])}
        listed = {"aggregate": "main", "pipeline": [{"$match": filter}, {"$group": {"_id": 0, "all": {"$push": "$_id"}}}], "cursor": {}}
        replaced = {"update": "main", "updates": [{"q": filter, "u": {"k": 9, "a": 9}}]}
        return choice([*({"command": command} for command in (find, find, first, listed, replaced)), commands.count(main)])

    return data, make


def time_series():
    def moment():
        return datetime.datetime(2026, 3, 1) + datetime.timedelta(minutes=randint(0, 3000))

    main = [{"t": moment(), "k": randint(0, 3), "_id": id, "a": randint(0, 9)} for id in range(choice([5, 80]))]
    options = {"timeseries": {"timeField": "t", **choice([{}, {"metaField": "k"}])}}
    data = {"collections": {"main": main, "other": []}, "indexes": [{"name": "by_a", "key": {"a": 1}}], "options": options}

    def make(main):
        filter = {"t": {choice(["$gte", "$lt"]): moment()}, **choice([{}, {"k": small()}, {"a": {"$gt": small()}}])}
        hour = {"$dateTrunc": {"date": "$t", "unit": "hour", "binSize": randint(1, 9)}}
        trailing = {"$sum": "$a", "window": {"range": [-randint(1, 9), 0], "unit": "hour"}}
        # MongoDB does not keep the order of a measurement's fields.
        rest = [[{"$sort": {"t": -1, "_id": 1}}, {"$limit": 5}, {"$project": {"x": "$a"}}]]
        rest += [[{"$group": {"_id": hour, "mean": {"$avg": "$a"}, "last": {"$max": "$t"}}}]]
        rest += [[{"$sort": {"t": -1, "_id": 1}}, {"$group": {"_id": "$k", "latest": {"$first": "$a"}}}]]
        rest += [[{"$setWindowFields": {"partitionBy": "$k", "sortBy": {"t": 1}, "output": {"x": trailing}}}, {"$project": {"y": "$x"}}]]
        return {"command": {"aggregate": "main", "pipeline": [{"$match": filter}, *choice(rest), {"$sort": {"_id": 1}}], "cursor": {}}}

    return data, make


def sensors():
    """A time series whose `metaField` holds documents. Filters give their fields in any order, and measurements as MongoDB would store them."""

    def sensor():
        fields = {"site": randint(0, 1), "bay": choice([0, [dict(sample([("x", 1), ("y", 2)], 2))]])}
        return dict(sample([*fields.items()], 2))

    main = [{"t": datetime.datetime(2026, 3, 1, 0, id), "m": json.loads(json.dumps(sensor(), sort_keys=True)), "_id": id} for id in range(20)]
    options = {"timeseries": {"timeField": "t", "metaField": "m"}}
    data = {"collections": {"main": main, "other": []}, "indexes": [{"name": "needed", "key": {"t": 1}}], "options": options}

    def make(main):
        filter = choice([{}, {"m": sensor()}, {"m": {"$gte": sensor()}}, {"m.bay": sensor()["bay"]}, {"m.site": 1}])
        rest = choice([{"$group": {"_id": "$m", "n": {"$sum": 1}}}, {"$project": {"x": "$m"}}])
        hint = choice([{}, {}, *({"hint": it} for it in ({"t": 1}, {"m": 1, "t": 1}, "needed", "$time"))])
        return {"command": {"aggregate": "main", "pipeline": [{"$match": filter}, rest, {"$sort": {"_id": 1}}], "cursor": {}, **hint}}

    return data, make


FAMILIES = {family.__name__: family for family in (collations, places, text, wildcards, capped, time_series, sensors)}
