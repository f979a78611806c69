"""Random commands on the collections `main` and `other`.

Documents have no order across groups, so a command either fixes the order of all that it returns, or is marked `loose`
and does nothing that depends on the order.
"""

from random import choice, randint, sample

from . import pipelines, queries, reports
from .pipelines import field, named
from .values import NAMES, chance, document, fields, path, pick, scalar, small, some, value

BY_ID = {"$sort": {"_id": 1}}
PLAIN_PATHS = [*NAMES, *(f"{outer}.{inner}" for outer in NAMES for inner in NAMES)]


def collections():
    """`k` is never an array, so that it can be a shard key."""
    sizes = {"main": choice([3, 3, 12, 12, 40, 40, 120]), "other": choice([0, 8, 8, 20])}
    keyed = lambda id: {**document(id), **({"k": small()} if chance(0.9) else {})}
    return {name: [keyed(id) for id in range(size)] for name, size in sizes.items()}


def indexes():
    def index(number, indexed):
        key = {indexed: choice([1, -1])}
        key = choice([key, key, {**key, "k": 1}, {"k": -1, **key}, {**key, "_id": -1}])
        options = choice([{}, {}, {}, {"sparse": True}, {"partialFilterExpression": {choice(NAMES): {"$gte": 0}}}])
        return {"name": f"i{number}", "key": key, **options}

    return [index(number, indexed) for number, indexed in enumerate(NAMES + sample(PLAIN_PATHS[3:], 4))]


def key_filter():
    test = lambda: choice([small(), {"$in": some(small)}, {"$gte": small()}, {"$ne": small()}, None])
    return {choice(["k", "_id"]): test()}


def comparison(operand):
    return {choice(["$eq", "$eq", "$eq", "$gt", "$lte", "$ne"]): sample([choice([field(), "$k", "$_id"]), operand], 2)}


def filter():
    return pick(
        6,
        queries.filter,
        2,
        lambda: {**key_filter(), **queries.filter(1)},
        1,
        key_filter,
        1,
        dict,
        1,
        lambda: {"$or": [key_filter(), *some(lambda: queries.filter(0), 1, 2)]},
        1,
        lambda: {"$expr": comparison(choice(["$$v", "$$v.a", {"$literal": value()}]))},
        0.5,
        lambda: {"$expr": {"$in": [field(), {"$literal": some(scalar)}]}},
        0.3,
        queries.bit_test,
        0.3,
        lambda: {"$jsonSchema": {"properties": {choice(NAMES): queries.schema()}}},
    )


def variables():
    return {"let": {"v": {"$literal": value()}}}


def computed():
    return pick(8, pipelines.computed, 1, lambda: choice(["$$v", "$$v.a", {"$let": {"vars": {"v": 1}, "in": "$$v"}}]))


def find(main):
    command = {"find": "main", "filter": filter(), "sort": choice([queries.sort(), {"_id": 1}]), **variables()}
    window = {name: randint(0, 5) for name in ("skip", "limit", "batchSize") if chance(0.3)}
    projection = {"projection": queries.projection(computed)} if chance(0.4) else {}
    return {"command": {**command, **window, **projection}}


def unsorted_find(main):
    return {"command": {"find": "main", "filter": filter(), **variables()}, "loose": True}


def count(main):
    window = {name: randint(0, 5) for name in ("skip", "limit") if chance(0.3)}
    return {"command": {"count": "main", "query": choice([queries.filter, key_filter])(), **window}}


def distinct(main):
    return {"command": {"distinct": "main", "key": path(), "query": choice([{}, queries.filter()])}, "loose": True}


def change(target):
    """The `u` and `arrayFilters` of a statement. Many change `k`."""
    return pick(
        6,
        lambda: queries.update(target),
        2,
        lambda: {"u": choice([{"$set": {"k": small()}}, {"$inc": {"k": 1}}, {"$unset": {"k": 1}}])},
        1,
        lambda: {"u": {**fields(), "k": small()}},
        1,
        lambda: {"u": [pipelines.reshape(), {"$set": {"k": choice([small(), "$_id"]), "d": computed()}}]},
    )


def one(main):
    """A document, and a filter that matches no other."""
    target = choice(main)
    rest = choice([{}, {"k": target.get("k")}, queries.matching(target)[0], queries.filter(0)])
    return target, {**rest, "_id": target["_id"]}


def update_statement(main):
    target, query = one(main)
    return pick(
        4,
        lambda: {"q": query, **change(target)},
        3,
        lambda: {"q": filter(), **change(target), "multi": True},
        2,
        lambda: {"q": {**choice([{}, {"k": small()}, {path(): value()}]), "_id": 99}, **change(target), "upsert": True},
    )


def update(main):
    statements = [update_statement(main) for _ in range(choice([1, 1, 1, 3]))]
    return {"command": {"update": "main", "updates": statements, **variables()}}


def delete(main):
    statement = lambda: choice([{"q": one(main)[1], "limit": 1}, {"q": filter(), "limit": 0}])
    return {"command": {"delete": "main", "deletes": some(statement, 1, 2), **variables()}}


def find_and_modify(main):
    statement = change(choice(main))
    statement["update"] = statement.pop("u")
    action = choice([{"remove": True}, *[{**statement, "new": chance(0.5)}] * 4])
    projection = {"fields": {choice(NAMES): choice([0, 1])}} if chance(0.3) else {}
    command = {"findAndModify": "main", "query": filter(), "sort": queries.sort(), **action, **projection}
    return {"command": {**command, **variables()}}


def aggregate(stages, **case):
    return {"command": {"aggregate": "main", "pipeline": stages, "cursor": {}, **variables()}, **case}


def expression(main):
    return aggregate([{"$match": {"_id": choice(main)["_id"]}}, {"$project": {"v": choice([pipelines.expression] * 3 + [pipelines.edge_expression])()}}])


def ordered_join(depth=1):
    inner = [BY_ID, *some(lambda: choice([{"$limit": 2}, {"$skip": 1}, {"$set": {"n": "$$x"}}, {"$count": "n"}]), 0, 2)]
    if depth and chance(0.15):
        inner.insert(1, ordered_join(depth - 1))
    return correlated_join(inner)


def correlated_join(inner):
    local = lambda: choice([field(), "$k", "$_id"])
    test = pick(
        5,
        lambda: {"$expr": comparison("$$x")},
        1,
        lambda: {"$expr": comparison({"$ifNull": ["$$x", choice(["$$y", "$k"])]})},
        2,
        lambda: {"$expr": {"$and": [comparison("$$x"), comparison(choice(["$$y", "$$v", 1]))]}},
        1,
        lambda: {"$expr": {"$in": [local(), "$$list"]}},
        1,
        lambda: {"$expr": comparison("$$x"), **queries.filter(0)},
        1,
        queries.filter,
    )
    on = {"localField": path(), "foreignField": path()} if chance(0.2) else {}
    let = {"x": local(), "y": local(), "list": [local(), local()]}
    return {
        "$lookup": {
            "from": choice(["other", "main"]),
            **on,
            "let": let,
            "pipeline": [{"$match": test}, *inner],
            "as": "j",
        }
    }


def ordered_pipeline(main):
    stages = pipelines.stages()
    start = some(lambda: {"$match": filter()}, 0, 1) + ([] if stages and "$sort" in stages[0] else [BY_ID])
    if chance(0.3):
        union = {"$unionWith": {"coll": "other", "pipeline": [BY_ID]}}
        unwind = some(lambda: {"$unwind": {"path": "$j", "preserveNullAndEmptyArrays": chance(0.5)}}, 0, 1)
        return aggregate(
            [
                BY_ID,
                *choice([[ordered_join(), *unwind]] * 4 + [[union]]),
                *(stages if start[-1:] == [BY_ID] else stages[1:]),
            ]
        )
    return aggregate(start + stages)


def top_k(main):
    stages = [{"$set": {choice(NAMES): computed()}}, {"$sort": queries.sort()}, {"$skip": randint(0, 2)}]
    return aggregate([*stages, {"$limit": randint(1, 5)}])


def report(main):
    return aggregate(reports.stages())


def loose_join():
    joined = lambda: choice([path(), choice(NAMES), "k", "_id"])
    walk = named(
        _from=lambda: choice(["other", "main"]),
        startWith=lambda: "$" + joined(),
        connectFromField=joined,
        connectToField=joined,
        _as=lambda: "j",
        maxDepth_=lambda: randint(0, 2),
        depthField_=lambda: "depth",
        restrictSearchWithMatch_=lambda: queries.filter(0),
    )
    plain = {"from": choice(["other", "main", "absent"]), "localField": joined(), "foreignField": joined()}
    return pick(
        4,
        lambda: {"$lookup": {**plain, "as": choice(["j", "j", "a.j"])}},
        2,
        lambda: correlated_join([]),
        3,
        lambda: {"$graphLookup": walk()},
        1,
        lambda: {"$unionWith": choice(["other", {"coll": "other", "pipeline": [{"$match": filter()}]}])},
    )


def loose_pipeline(main):
    accumulator = lambda: choice(
        [
            {choice(["$sum", "$avg", "$stdDevSamp"]): choice(["$k", "$_id"])},
            {"$count": {}},
            {choice(["$min", "$max", "$push", "$addToSet"]): field()},
            {choice(["$minN", "$maxN"]): {"n": 2, "input": field()}},
        ]
    )
    streaming = lambda: pick(2, pipelines.reshape, 2, lambda: {"$match": filter()}, 1, lambda: {"$unwind": field()})
    ending = lambda: pick(
        4,
        lambda: {"$group": {"_id": choice([None, "$k", field()]), "x": accumulator(), "y": accumulator()}},
        1,
        lambda: {"$count": "n"},
        1,
        lambda: {"$sortByCount": field()},
        1,
        lambda: {"$bucket": {"groupBy": field(), "boundaries": [0, 2, 5], "default": "other"}},
        0.5,
        lambda: {"$sample": {"size": 10_000}},
    )
    last = pick(4, ending, 5, loose_join, 1, lambda: {"$facet": {"x": [ending()], "y": [loose_join()]}})
    return aggregate([*some(streaming, 0, 2), last], loose=True)


def output(main):
    matched = choice(["replace", "keepExisting", "merge", "fail", [{"$set": {"n": choice(["$$new.a", "$$v", "$a"])}}]])
    modes = {"whenMatched": matched, "whenNotMatched": choice(["insert", "insert", "discard", "fail"])}
    merge = {"into": "other", **{name: mode for name, mode in modes.items() if chance(0.8)}}
    shape = choice([[], [{"$project": {"a": 1}}], [{"$set": {"_id": {"$mod": ["$_id", 9]}}}]])
    last = choice([{"$out": "made"}, {"$merge": "made"}, *[{"$merge": merge}] * 4])
    return aggregate([{"$match": filter()}, BY_ID, *shape, last])


def malformed(main):
    """A stage that reads or writes another collection, with one argument wrong or left out."""
    merge = {
        "into": "other",
        "on": "_id",
        "whenMatched": choice(["merge", [{"$set": {"n": 1}}]]),
        "whenNotMatched": "insert",
    }
    [(name, operand)] = choice([loose_join(), loose_join(), {"$merge": merge}, {"$out": "made"}]).items()
    wrong = choice([1, -1, 1.5, "", "$a", {}, [], True, [1], [{"$out": "made"}], [{"$match": {"$expr": "$$no"}}]])
    if isinstance(operand, dict) and chance(0.9):
        argument = choice([*operand, "unknown", "let"])
        wrong = (
            {**operand, argument: wrong}
            if chance(0.7)
            else {key: part for key, part in operand.items() if key != argument}
        )
    return aggregate([{"$match": {"_id": 0}}, {name: wrong}], loose=True)


WEIGHTS = {
    find: 8,
    unsorted_find: 4,
    count: 1,
    distinct: 1,
    update: 5,
    delete: 1,
    find_and_modify: 2,
    expression: 6,
    ordered_pipeline: 5,
    top_k: 1,
    report: 5,
    loose_pipeline: 8,
    output: 1,
    malformed: 1,
}
