"""Random loops within loops, over arrays long enough that Waybill indexes them, and puts off what `$reduce` adds."""

from random import choice, randint

from .values import chance, pick, scalar, some

COMPARISONS = ["$eq", "$eq", "$eq", "$ne", "$lt", "$lte", "$gt", "$gte"]


def document(id):
    def key():
        return choice([randint(0, 9)] * 8 + [float(randint(0, 9)), scalar(), [randint(0, 2)]])
    def line():
        return {name: key() for name in "kn" if chance(0.95)} if chance(0.97) else key()
    return {"_id": id, "a": some(line, 16, 22), "b": some(line, 16, 22), "c": some(key, 24, 30)}


def steady(variables):
    """A value that depends on one of the variables, or on none."""
    def read():
        return "$$" + choice(variables) + choice([".k", ".k", ".n", ""])
    return pick(
        8, read,
        1, lambda: randint(0, 9),
        1, lambda: {"$max": choice(["$c", "$a.k"])},
        1, lambda: {"$ifNull": [read(), 3]},
        0.5, lambda: {"$let": {"vars": {"p": read(), "q": "$_id"}, "in": {"$max": ["$$p", {"$type": "$$q"}][: randint(1, 2)]}}},
        0.2, lambda: {"$size": read()},
    )


def search(variables):
    array, item = choice([("$b", "$$this.k"), ("$b", "$$this.k"), ("$c", "$$this"), ("$b.k", "$$this")])
    def operands():
        return [choice([item] * 4 + ["$$this.n"]), steady(variables)][:: choice([1, -1])]
    def test():
        return {choice(COMPARISONS): operands()} if chance(0.9) else {"$in": [item, "$c"]}
    condition = choice([test(), {"$and": some(test, 1, 3)}, {"$and": some(test, 1, 3)}, {"$or": some(test, 1, 2)}])
    found = {"$filter": {"input": array, "cond": condition, "limit": choice([None, None, 2])}}
    return pick(
        3, lambda: {"$size": found},
        3, lambda: {"$slice": [found, choice([2, -2])]},
        1, lambda: {"$in": [steady(variables), array]},
        1, lambda: {"$indexOfArray": [array, steady(variables), *[randint(0, 9), randint(5, 25)][: randint(0, 2)]]},
        1, lambda: {"$arrayElemAt": [array, {"$subtract": [{"$indexOfArray": ["$c", steady(variables)]}, 4]}]},
    )


def join():
    inner = {"$map": {"input": {"$slice": ["$c", 2]}, "as": "y", "in": search(["x", "y"])}}
    return {"$map": {"input": "$a", "as": "x", "in": choice([search(["x"])] * 3 + [inner])}}


def accumulation():
    item = choice(["$$this", "$$this.k"])
    def list_of():
        return choice([[item]] * 8 + [[item, "$$this.n"], [], "$$this.k", [{"$size": "$$value"}]])
    operators, start, operand = choice([
        *[(["$concatArrays"], [], list_of), (["$setUnion"], [1.0, 1], list_of), (["$concatArrays", "$setUnion"], [], list_of)] * 2,
        (["$concat"], "", lambda: choice([{"$type": item}] * 5 + [",", "$$this.k"])),
        (["$mergeObjects"], {}, lambda: choice([{"$arrayToObject": [[[{"$type": item}, "$$this"]]]}, {"n": item}, None, "$$this"])),
    ])

    def step(depth):
        operands = some(operand, 1, 2)
        operands.insert(randint(0, len(operands)), "$$value")
        seen = {"$in": [item, "$$value"]} if start in ([], [1.0, 1]) else {"$eq": [item, "$$value"]}
        test = choice([seen, seen, {"$not": [seen]}, {"$gt": [item, 4]}])
        def choose():
            return {"$cond": [test, step(depth - 1), step(depth - 1)]}
        return pick(3, lambda: {choice(operators): operands}, 3 * depth, choose, 2 * (depth < 2), lambda: "$$value")

    return {"$reduce": {"input": choice(["$a", "$c"]), "initialValue": start if chance(0.95) else None, "in": step(2)}}


def expression():
    return pick(3, join, 2, accumulation)
