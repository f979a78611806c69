"""Random filters, schemas, sorts, projections, updates and index specifications. A few are malformed on purpose."""

from random import choice, randint, sample

from bson import Binary, Int64, Regex

from .values import *

PATTERNS = [
    "^a", "b$", "^ab?", "^$", r"\d", r"^\w+$", r"\Qa b\E", "^(?!ab)", "[]a]", r"(.)\1", "a|B", "^.1", r"\s", "a{2}",
    "[[:upper:]]", r"\-1\.", "a b", "b.", r"\bx\b", "(?i)^b",
]
TYPES = ["int", "long", "double", "decimal", "number", "string", "object", "array", "null", "bool"]


def operand():
    return scalar() if chance(0.75) else value(1)


def test(depth=2):
    operators = {
        **dict.fromkeys(["$eq", "$ne", "$lt", "$lte", "$gt", "$gte"], operand),
        **dict.fromkeys(["$in", "$nin", "$all"], lambda: some(operand)),
        "$exists": lambda: choice([True, False, 0, None]),
        "$type": lambda: choice([choice(TYPES), sample(TYPES, 2), choice([1, 2, 4, 16, -1, 127])]),
        "$size": lambda: randint(0, 3),
        "$mod": lambda: [choice([2, 3, -2, 2.5]), randint(-1, 1)],
        "$regex": lambda: choice(PATTERNS),
    }
    nested = {
        "$not": lambda: test(depth - 1) if chance(0.9) else Regex(choice(PATTERNS), ""),
        "$elemMatch": lambda: choice([test, filter])(depth - 1),
        "$all": lambda: some(lambda: {"$elemMatch": test(0)}, 1, 2),
    }
    tests = {}
    for _ in range(choice([1, 1, 1, 2])):
        name, make = choice(list((nested if depth and chance(0.3) else operators).items()))
        tests[name] = value(1) if chance(0.03) else make()
    if "$regex" in tests and chance(0.5):
        tests["$options"] = choice(["i", "m", "s", "x", "im"])
    return tests


def bit_test():
    name = choice(["$bitsAllSet", "$bitsAnySet", "$bitsAllClear", "$bitsAnyClear"])
    bits = choice([randint(-1, 5), some(lambda: choice([0, 1, 2, 9, 70])), Binary(b"\x03", 0), scalar()])
    return {choice(NAMES): {name: bits}}


def condition(depth=2):
    return pick(6, lambda: test(depth), 3, operand, 0.3, lambda: Regex(choice(PATTERNS), choice(["", "i"])))


def filter(depth=2):
    if depth and chance(0.2):
        return {choice(["$and", "$or", "$nor"]): some(lambda: filter(depth - 1), 1, 2)}
    return {path(): condition(depth) for _ in range(choice([1, 1, 1, 2]))}


def schema(depth=2):
    keywords = {
        "bsonType": lambda: choice([choice(TYPES), sample(TYPES, 3)]),
        "type": lambda: choice(["object", "array", "number", "string", "boolean", "null"]),
        "enum": lambda: some(operand, 1),
        "required": lambda: sample(NAMES, randint(1, 2)),
        "pattern": lambda: choice(PATTERNS),
        "uniqueItems": lambda: chance(0.9),
        "multipleOf": lambda: choice([2, 0.5]),
        **dict.fromkeys(["minimum", "maximum"], small),
        choice(["min", "max"]) + choice(["Length", "Items", "Properties"]): lambda: randint(0, 3),
    }
    inner = lambda: schema(depth - 1)
    nested = {
        "properties": lambda: {choice(NAMES): inner()},
        "patternProperties": lambda: {choice(["^a", "[bc]"]): inner()},
        "items": lambda: choice([inner(), some(inner, 1, 2)]),
        "not": inner,
        "dependencies": lambda: {choice(NAMES): choice([inner(), [choice(NAMES)]])},
        **dict.fromkeys(["additionalProperties", "additionalItems"], lambda: choice([False, inner()])),
        choice(["allOf", "anyOf", "oneOf"]): lambda: some(inner, 1, 2),
    }
    chosen = some(lambda: choice(list((nested if depth and chance(0.5) else keywords).items())), 1, 2)
    result = {name: scalar() if chance(0.01) else make() for name, make in chosen}
    if "minimum" in result and chance(0.5):
        result["exclusiveMinimum"] = True
    return result


def sort():
    return {**{path(): choice([1, -1]) for _ in range(randint(1, 2))}, "_id": choice([1, -1])}


def projection(computed, find=True):
    include = chance(0.65)
    rules = [12, lambda: include if chance(0.97) else not include, 1, lambda: {choice(NAMES): int(include)}]
    if include:
        rules += [4, computed]
    if find:
        rules += [3, lambda: {"$slice": choice([small(), [small(), randint(1, 2)]])}]
    result = {path(indexes=chance(0.1)): pick(*rules) for _ in range(randint(1, 2))}
    if find and chance(0.15):
        result[choice(NAMES)] = {"$elemMatch": choice([test, filter])(0)}
    if chance(0.3):
        result["_id"] = choice([0, 0, 1, "$a"])
    return result


def matching(document):
    """A filter that an item of one of the document's arrays passes, and the path of that array."""
    name = choice([name for name, value in document.items() if isinstance(value, list) and value] or ["_id"])
    item = choice(document[name]) if name != "_id" else document["_id"]
    if isinstance(item, dict) and item and chance(0.8):
        inner = choice(list(item))
        exact = {"$eq": item[inner]}
        return choice([{f"{name}.{inner}": exact}, {name: {"$elemMatch": {inner: exact}}}]), name
    return {name: {"$eq": item}}, name


def arrays(id):
    """A document whose arrays have many items that pass the tests of `ambiguous`."""
    item = lambda: choice([randint(0, 4)] * 5 + ["a", "b", None, 2.0, [randint(0, 4), randint(0, 4)]])
    pair = lambda: {name: item() for name in sample(NAMES[:2], choice([1, 2, 2]))}
    return {"_id": id, "a": some(item, 5, 9), "b": some(item, 5, 9), "c": some(pair, 5, 9)}


def ambiguous(depth=2):
    """A filter with several conditions on the arrays of such a document, each of which could give `$` its meaning."""
    near = lambda: randint(0, 4)
    tests = {
        **dict.fromkeys(["$eq", "$lt", "$lte", "$gt", "$gte"], near),
        **dict.fromkeys(["$in", "$all"], lambda: some(lambda: choice([near()] * 4 + [Regex("a|b", "")]), 1, 3)),
        **dict.fromkeys(["$bitsAllSet", "$bitsAnySet", "$bitsAllClear", "$bitsAnyClear"], lambda: randint(1, 3)),
        "$ne": lambda: 9,
        "$exists": lambda: True,
        "$type": lambda: choice(["int", "string", "array"]),
        "$mod": lambda: [2, randint(0, 1)],
        "$regex": lambda: "a|b",
    }
    operators = lambda: {name: tests[name]() for name in sample(list(tests), choice([1, 1, 2]))}
    on_item = lambda: {"$elemMatch": operators()}
    on_pair = lambda: {"$elemMatch": {name: operators() for name in sample(NAMES[:2], randint(1, 2))}}
    inner = lambda: ambiguous(depth - 1)
    place = lambda: choice(["a", "a", "b", "c.a", "c.b", choice(["a.1", "c.1.a", "c.a.0", "a.0.1"])])
    clause = lambda: pick(
        8, lambda: {place(): operators()},
        1, lambda: {place(): choice([near(), None, Regex("a|b", "")])},
        1, lambda: {place(): choice([{**on_item(), **operators()}, {"$all": some(on_item, 1, 2)}])},
        1, lambda: {"c": choice([on_pair(), {"$all": some(on_pair, 1, 2)}])},
        1, lambda: {"$or": [{name: choice([near(), near(), Regex("a", "")])} for name in [place()] * randint(1, 3)]},
        0.3, lambda: {place(): {"$not": {"$not": operators()}}},
        0.3, lambda: {"$or": [choice([{"$alwaysFalse": 1}, {"a": {"$in": []}}]), {place(): operators()}]},
        depth, lambda: {choice(["$and", "$and", "$or"]): some(inner, 1, 2)},
    )
    return {name: test for one in some(clause, 1, 3) for name, test in one.items()}


def push():
    modifiers = {"$position": small(), "$slice": small(), "$sort": choice([1, -1, {path(): choice([1, -1])}])}
    return {"$each": some(operand), **dict(sample(list(modifiers.items()), randint(0, 2)))}


def update(document):
    """The `u` and `arrayFilters` of a statement."""
    general = {
        **dict.fromkeys(["$set", "$setOnInsert", "$min", "$max"], operand),
        "$unset": lambda: 1,
        "$rename": lambda: path_in(document)[0],
    }
    numeric = {"$inc": number, "$mul": number, "$bit": lambda: {choice(["and", "or", "xor"]): choice([6, Int64(3)])}}
    on_arrays = {
        "$push": lambda: choice([operand, push])(),
        "$addToSet": lambda: choice([operand(), {"$each": some(operand)}]),
        "$pop": lambda: choice([1, -1]),
        "$pull": lambda: choice([condition, condition, filter])(1),
        "$pullAll": lambda: some(operand),
    }
    operators, filters = {}, []
    for _ in range(choice([1, 1, 2, 3])):
        target, old = path_in(document, ["$", "$[]", "$[]", "$[i]", "$[i]"]) if chance(0.97) else ("_id", 0)
        fitting = on_arrays if isinstance(old, list) else numeric if isinstance(old, (int, float)) else general
        name, make = choice(list(choice([fitting] * 6 + [general, general, numeric, on_arrays]).items()))
        operators.setdefault(name, {})[target] = value(1) if chance(0.03) else make()
        if "$[i]" in target:
            filters = [{choice(["i", "i", "i.a", "i.b"]): condition(0)}]
    return {"u": operators, **({"arrayFilters": filters} if filters else {})}


def index():
    spec = {"key": {path(): choice([1, 1, -1, "hashed" if chance(0.2) else 1]) for _ in range(randint(1, 3))}}
    options = {"unique": True, "sparse": True, "partialFilterExpression": filter(1), "name": "n"}
    return {"name": "i", **spec, **dict(sample(list(options.items()), choice([0, 0, 1, 2])))}
