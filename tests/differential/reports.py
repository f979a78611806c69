"""Random pipelines of windows, percentiles, automatic buckets, gaps that are filled, and redaction.

Each begins by giving every document a unique number `t`, a unique date `d`, a partition `p` and a value `v`.
"""

from random import choice, randint, sample

from bson import DatetimeMS, Decimal128, Int64

from .pipelines import field
from .values import chance, pick, scalar, small, some

BY_ID = {"$sort": {"_id": 1}}
START, HOUR = 1580428800000, 3_600_000


def drawn(make, count=13):
    return {"$arrayElemAt": [{"$literal": [make() for _ in range(count)]}, {"$mod": ["$_id", count + 1]}]}


def plain():
    return choice([randint(-9, 30), randint(0, 9), randint(0, 40) / 4, Int64(randint(0, 9))])


def gappy():
    return plain() if chance(0.6) else None


def columns(value):
    t = choice(["$_id", {"$multiply": ["$_id", "$_id"]}, {"$divide": ["$_id", 2]}])
    d = {"$add": [DatetimeMS(START), {"$multiply": ["$_id", choice([1, 24, 240]) * HOUR]}]}
    return {"$set": {"t": t, "d": d, "p": drawn(lambda: choice([0, 1, 1, 1, None, "x"]), 6), "v": value}}


def percentiles(input):
    # For 1, MongoDB's $group gives a tiny positive number if all of the values are negative.
    p = some(lambda: choice([0, 0.1, 0.25, 0.5, 0.9, 0.999]), 1, 3)
    common = {"input": input, "method": "approximate"}
    return choice([{"$median": common}, {"$percentile": {**common, "p": p}}])


def window(order):
    def bounds(distance):
        lower, upper = sorted([distance(), distance()])
        def named(bound):
            return "unbounded" if chance(0.25) else "current" if bound == 0 and chance(0.5) else bound
        return [named(lower), named(upper)]

    if list(order.values()) != [1] or chance(0.5):
        return {"documents": bounds(lambda: randint(-3, 3))}
    if "d" in order:
        return {"range": bounds(lambda: randint(-2, 2)), "unit": choice(["hour", "day", "week", "month"])}
    return {"range": bounds(lambda: choice([randint(-9, 9), 0, 1.5]))}


def windows():
    order, n = {choice("ttd"): choice([1, 1, 1, -1])}, randint(1, 3)
    unit = {"unit": choice(["hour", "day"])} if "d" in order else {}
    anything, numbers = choice([field(), drawn(scalar)]), drawn(gappy)
    whole, ranked = drawn(lambda: randint(0, 5)), {"sortBy": {"p": choice([1, -1]), "_id": 1}, "output": "$v"}
    value, function = choice([
        (choice([numbers, drawn(lambda: choice([plain(), Decimal128("1.50"), "x"]))]), {choice(["$sum", "$avg"]): "$v"}),
        (numbers, {choice(["$stdDevPop", "$stdDevSamp"]): "$v"}),
        (numbers, {choice(["$covariancePop", "$covarianceSamp"]): ["$v", "$t"]}),
        (anything, {choice(["$first", "$last", "$push"]): "$v"}),
        (whole, {choice(["$min", "$max", "$addToSet"]): "$v"}),
        (anything, {choice(["$firstN", "$lastN"]): {"input": "$v", "n": n}}),
        (whole, {choice(["$minN", "$maxN"]): {"input": "$v", "n": n}}),
        (anything, choice([{"$top": ranked}, {"$bottom": ranked}, {"$topN": {**ranked, "n": n}}, {"$bottomN": {**ranked, "n": n}}])),
        (numbers, percentiles("$v")),
        (numbers, {"$count": {}}),
        ({"$ifNull": [numbers, 2]}, {choice(["$derivative", "$integral"]): {"input": "$v", **unit}}),
    ])
    function = {**function, "window": window(order)} if chance(0.9) else function
    if chance(0.3):
        value, function = choice([
            (anything, {"$shift": {"output": "$v", "by": randint(-2, 2), **choice([{}, {"default": "none"}])}}),
            (numbers, {"$expMovingAvg": {"input": "$v", **choice([{"N": n}, {"alpha": 0.25}])}}),
            (anything, {"$locf": "$v"}),
            (numbers, {"$linearFill": "$v"}),
            (numbers, {"$documentNumber": {}}),
            (numbers, {choice(["$rank", "$denseRank"]): {}}),
        ])
    order = {"v": choice([1, -1])} if function.keys() & {"$rank", "$denseRank"} else order
    outputs = {choice(["o", "o", "v", *["a.o"] * ("$addToSet" not in function)]): function, **choice([{}, {"n": {"$sum": "$_id", "window": {"documents": [-1, 1]}}}])}
    stage = {"sortBy": order, "output": {"o": function} if "v" in order else outputs}
    partition = choice([{}, {"partitionBy": "$p"}, {"partitionBy": {"$mod": ["$_id", 2]}}])
    stages = [columns(value), {"$setWindowFields": {**partition, **stage}}, BY_ID]
    path = "$" + next(iter(stage["output"]))
    if "$addToSet" in function:
        stages.append({"$project": {"o": {"$sortArray": {"input": path, "sortBy": 1}}}})
    elif any(name.startswith(("$stdDev", "$cov", "$expM", "$deriv", "$integ")) for name in function):
        # MongoDB's last digits depend on what has left the window, and its zeros are of either type.
        def rounded(it):
            return {"$add": [{"$round": [{"$add": [it, 1e-7]}, 4]}, 0.0]}
        each = {"$map": {"input": path, "in": {"$cond": [{"$isNumber": "$$this"}, rounded("$$this"), None]}}}
        stages.append({"$project": {"o": {"$cond": [{"$isArray": path}, each, rounded(path)]}}})
    return stages


def grouped():
    counted = {choice(["$firstN", "$minN"]): {"input": "$_id", "n": {"$cond": [{"$eq": ["$p", 1]}, 3, 1]}}}
    group = {"_id": {"p": "$p"}, "o": choice([percentiles("$v"), percentiles(field()), counted])}
    listed = {"$project": {"o": percentiles(choice([field(), ["$v", "$t", 3]]))}}
    return [columns(drawn(gappy)), choice([{"$group": group}] * 3 + [listed]), BY_ID]


def buckets():
    stage = {"groupBy": "$v", "buckets": randint(1, 6)}
    if chance(0.5):
        stage["output"] = {"ids": {"$push": "$_id"}, "o": choice([{"$first": field()}, {"$avg": "$t"}, percentiles("$t")])}
    if chance(0.5):
        return [columns(drawn(lambda: choice([small(), small(), "x", None, 2.5, [1]]))), {"$bucketAuto": stage}]
    series = choice("R5 R10 R20 R40 R80 1-2-5 E6 E12 E24 E48 E96 E192 POWERSOF2".split())
    value = drawn(lambda: choice([0, randint(1, 9), randint(1, 999), randint(1, 999) / 997, randint(1, 99) * 1000]))
    return [columns({"$ifNull": [value, 1]}), {"$bucketAuto": {**stage, "granularity": series}}]


def densified():
    partitioned, lower = chance(0.5), randint(-2, 5)
    if chance(0.5):
        name, step, pair = "v", {"step": randint(1, 3)}, [lower, lower + randint(0, 9)]
    else:
        name, step = "d", {"step": randint(1, 3), "unit": choice(["day", "week", "month"])}
        pair = [DatetimeMS(START + days * 24 * HOUR) for days in (lower, lower + randint(0, 70))]
    # With partitions and `full`, MongoDB 8.3 adds documents that are there already.
    stage = {"field": name, "range": {**step, "bounds": choice([pair, "partition" if partitioned else "full"])}}
    stage |= {"partitionByFields": ["p"]} if partitioned else {}
    value = drawn(lambda: choice([randint(-3, 12)] * 5 + [None]))
    kept = {"$project": {name: 1, "p": {"$ifNull": ["$p", 0]}}}
    return [{"$limit": 8}, columns(value), kept, {"$densify": stage}, {"$sort": {"p": 1, name: 1, "_id": 1}}]


def filled():
    ways = [{"method": "locf"}, {"method": "linear"}, {"value": 0}, {"value": "$t"}]
    stage = {"sortBy": {choice("td"): choice([1, -1])}, "output": {name: choice(ways) for name in sample("vw", randint(1, 2))}}
    partition = choice([{}, {"partitionBy": "$p"}, {"partitionByFields": ["p"]}])
    return [columns(drawn(gappy)), {"$set": {"w": drawn(gappy)}}, {"$fill": {**stage, **partition}}, BY_ID]


def redacted():
    def verdict():
        return choice(["$$DESCEND"] * 3 + ["$$KEEP", "$$PRUNE"])
    def test():
        return {"$gt": [choice([field(), "$a", "$$ROOT.b", "$_id"]), choice([small(), None])]}
    return [{"$redact": {"$cond": [test(), verdict(), {"$cond": [test(), verdict(), verdict()]}]}}]


def stages():
    return [BY_ID, *pick(12, windows, 2, grouped, 3, buckets, 3, densified, 2, filled, 1, redacted)]
