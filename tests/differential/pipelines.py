"""Random expressions and pipelines."""

from random import choice, randint, sample

from bson import Regex

from . import queries
from .values import *

ZONES = ["UTC", "Europe/Oslo", "America/New_York", "+05:30", "-03"]
UNITS = ["year", "quarter", "month", "week", "day", "hour", "minute", "second", "millisecond"]
DATE_TEXTS = [
    "2021-03-28", "2021-03-28T02:30:00", "2021-10-31T02:30:15.25", "2020-02-29T23:59:59.999Z", "2021-01-05 07:08",
    "2021-06-01T12:00:00+02:00", "2021-06-01T12:00:00-0330", "2021-13-01", "28/03/2021",
]
DATE_PARTS = "year month dayOfMonth hour minute second millisecond dayOfWeek dayOfYear week isoWeek isoWeekYear isoDayOfWeek"


def typed(make):
    """Mostly a literal of the right type, and sometimes null, missing or of any type."""
    return lambda: pick(20, lambda: literal(make()), 1, lambda: choice([None, "$z"]), 0.7, lambda: literal(value()))


def literal(value):
    return {"$literal": value} if isinstance(value, (dict, list)) else value


def one_of(*values):
    return typed(lambda: choice(values))


def args(*makers, least=None):
    return lambda: [make() for make in makers[: randint(len(makers) if least is None else least, len(makers))]]


def named(**makers):
    """A name that ends in `_` is optional. One that starts with it is a keyword in Python."""
    return lambda: {name.strip("_"): make() for name, make in makers.items() if name[-1] != "_" or chance(0.5)}


def field():
    return "$" + path(indexes=False)


def anything():
    return pick(5, lambda: literal(value()), 3, field, 0.5, lambda: [field(), field()], 0.5, lambda: {"x": field()})


def body(*variables):
    variable = lambda: "$$" + choice(variables) + choice(["", "", ".a"])
    return lambda: choice([variable(), {"$gt": [variable(), small()]}, [variable(), variable()], {"x": variable()}])


N, I, S, A, D = typed(number), typed(small), one_of(*STRINGS), typed(array), one_of(*DATES)
O, Z, U = typed(fields), one_of(*ZONES), one_of(*UNITS)
LETTERS = "aabé😀 \0"
TEXT, PIECE = (typed(lambda most=most: "".join(some(lambda: choice(LETTERS), 0, most))) for most in (7, 2))
INDEX = typed(lambda: randint(-1, 6) if chance(0.85) else choice(ODD_NUMBERS))
EDGE_NUMBERS = [0, -1, 19, 20, -20, 100, 101, 9999, 10000, 32768, 0.5, -0.5, 1.5, 2.0**31, 5e-324, Int64(2**31), Decimal128("1.5")]
EDGE_TEXTS = ["", " 1", "1 ", "+1", "-0", "0x10", "1.", ".5", "1e400", "1e-400", "inf", "NaN", "2147483648", "É", "😀", "a\0", "a.b"]
PLAIN = one_of(0, 1, -1, 2, 0.5, 10, 100.0, float("nan"), float("inf"))
PAIRS = one_of([], [["a", 1], ["b", 2], ["a", 3]], [{"k": "a", "v": 1}, {"v": [], "k": "b.c"}], [["a"]], [{"k": 1, "v": 1}])
REGEX = one_of(*queries.PATTERNS, "(a)(x)?", "", "b*", Regex("(B)", "i"))
FORMAT = one_of("%Y-%m-%d", "%H:%M:%S.%L", "%G-W%V-%u %j %w %U", "%z %Z %%", "%d/%m/%Y", "%Y-%m-%dT%H:%M:%S%z")
CONVERTIBLE = lambda: literal(pick(5, scalar, 3, number, 1, lambda: choice(OTHERS + DATE_TEXTS + ["5f" * 12, "1e3"])))

OPERATORS = {
    "eq ne lt lte gt gte cmp": args(anything, anything),
    "and or sum avg min max": args(anything, anything, anything, least=0),
    "not type isNumber isArray": args(anything),
    "cond": lambda: choice([args(anything, anything, anything), named(_if=anything, then=N, _else=S)])(),
    "ifNull": args(anything, anything, anything, least=2),
    "switch": named(branches=lambda: some(named(case=anything, then=anything), 1, 2), default_=anything),
    "let": named(vars=named(p=anything, q=anything), _in=body("p", "q", "ROOT")),
    "add": lambda: choice([args(N, N), args(N, N), args(D, N), args(I, I, I, least=0)])(),
    "subtract": lambda: choice([args(N, N), args(N, N), args(D, I), args(D, D)])(),
    "multiply divide mod": args(N, N),
    "abs ceil floor sqrt": args(N),
    "round trunc": args(N, I, least=1),
    "pow": args(one_of(0, 1, -1, 2, -3, 0.5, 10, Int64(2)), one_of(0, 1, 2, -1, 31, 63, 0.5)),
    "log atan2": args(PLAIN, PLAIN),
    "exp ln log10 sin cos tan asin acos atan sinh cosh tanh asinh acosh atanh degreesToRadians radiansToDegrees": args(PLAIN),
    "stdDevPop stdDevSamp": args(typed(lambda: some(small))),
    "firstN lastN minN maxN": named(n=one_of(1, 2, 0, 1.5), input=typed(lambda: some(small))),
    "concat": args(S, S, S, least=0),
    "toLower toUpper strLenBytes strLenCP binarySize": args(S),
    "strcasecmp split": lambda: choice([args(S, S), args(TEXT, PIECE)])(),
    "substr substrBytes substrCP": args(TEXT, INDEX, INDEX),
    "indexOfBytes indexOfCP": args(TEXT, PIECE, INDEX, INDEX, least=2),
    "trim ltrim rtrim": named(input=TEXT, chars_=PIECE),
    "replaceOne replaceAll": named(input=TEXT, find=PIECE, replacement=S),
    "regexMatch regexFind regexFindAll": named(input=S, regex=REGEX, options_=one_of("i", "m", "")),
    "size first last reverseArray allElementsTrue anyElementTrue": args(A),
    "arrayElemAt": args(A, INDEX),
    "in": args(anything, A),
    "indexOfArray": args(A, N, INDEX, INDEX, least=2),
    "slice": args(A, INDEX, INDEX, least=2),
    "concatArrays setUnion setIntersection setDifference setEquals setIsSubset": args(A, A),
    "range": args(I, I, I, least=2),
    "sortArray": named(input=A, sortBy=lambda: choice([1, -1, {"a": 1}, {"a.b": -1, "b": 1}])),
    "zip": named(inputs=args(A, A), useLongestLength_=lambda: True, defaults_=args(N, S)),
    "map": named(input=A, _in=body("this")),
    "filter": named(input=A, cond=body("x"), limit_=I, _as=lambda: "x"),
    "reduce": named(input=A, initialValue=anything, _in=body("this", "value")),
    "objectToArray bsonSize": args(O),
    "arrayToObject": args(PAIRS),
    "mergeObjects": args(O, O, least=0),
    "getField": lambda: choice([choice(NAMES), named(field=lambda: choice(NAMES), input=O)()]),
    "setField": named(field=lambda: choice(["a", "x.y"]), input=O, value=lambda: choice([anything(), "$$REMOVE"])),
    "unsetField": named(field=lambda: choice(NAMES), input=O),
    "toBool toInt toLong toDouble toDecimal toString toDate toObjectId": args(CONVERTIBLE),
    "convert": named(input=CONVERTIBLE, to=one_of("int", "string", "bool", "array", 1, 18), onError_=S, onNull_=S),
    DATE_PARTS: lambda: choice([D, args(D), named(date=D, timezone_=Z)])(),
    "dateToParts": named(date=D, timezone_=Z, iso8601_=one_of(True, False)),
    "dateFromParts": lambda: choice([
        named(year=one_of(1999, 2020), month_=one_of(0, 3, 14), day_=one_of(-1, 28, 31), hour_=I, millisecond_=I, timezone_=Z),
        named(isoWeekYear=one_of(2020, 2021), isoWeek_=one_of(0, 1, 53), isoDayOfWeek_=I, minute_=I, timezone_=Z),
    ])(),
    "dateAdd dateSubtract": named(startDate=D, unit=U, amount=I, timezone_=Z),
    "dateDiff": named(startDate=D, endDate=D, unit=U, timezone_=Z, startOfWeek_=one_of("mon", "Friday")),
    "dateTrunc": named(date=D, unit=U, binSize_=one_of(1, 2, 5), timezone_=Z, startOfWeek_=one_of("mon", "Friday")),
    "dateToString": named(date=D, format_=FORMAT, timezone_=Z, onNull_=S),
    "dateFromString": named(dateString=one_of(*DATE_TEXTS), format_=FORMAT, timezone_=Z, onNull_=S, onError_=S),
    "toHashedIndexKey": anything,
    "tsSecond tsIncrement": args(one_of(Timestamp(1600000000, 2))),
}
OPERATORS = [("$" + name, make) for names, make in OPERATORS.items() for name in names.split()]


def expression():
    name, make = choice(OPERATORS)
    return {name: make()}


def edge_expression():
    """An expression with one argument at the edge of its type, or of another type."""
    [(name, operand)] = expression().items()
    edge = literal(choice(choice([ODD_NUMBERS, ODD_NUMBERS, EDGE_NUMBERS, EDGE_TEXTS, OTHERS, [None, [], {}, [[]], [None]]])))
    if isinstance(operand, list) and operand:
        operand[randint(0, len(operand) - 1)] = edge
    elif isinstance(operand, dict) and operand and "$literal" not in operand:
        operand[choice(list(operand))] = edge
    return {name: operand}


def computed():
    """An expression on the document that cannot fail."""
    return pick(6, field, 1, lambda: {"$type": field()}, 1, lambda: {"$literal": 1}, 1, lambda: [field()],
                1, lambda: {"$ifNull": [field(), "$$REMOVE"]}, 1, lambda: "text")


def reshape():
    return pick(
        3, lambda: {"$project": queries.projection(computed, find=False)},
        3, lambda: {choice(["$set", "$addFields"]): {path(): choice([computed(), 1, {"x": computed()}])}},
        1, lambda: {"$unset": choice([path(), some(path, 1, 2)])},
        1, lambda: {"$replaceWith": choice([field(), {"x": field(), "_id": "$_id"}, {"$mergeObjects": [{"c": 0}, "$$ROOT"]}])},
        0.3, lambda: {"$replaceRoot": {"newRoot": {"x": "$$ROOT"}}},
    )


def accumulator():
    count, order = randint(1, 3), {"_id": choice([1, -1])}
    return pick(
        8, lambda: {choice(["$sum", "$avg", "$min", "$max", "$first", "$last", "$push", "$mergeObjects"]): field()},
        1, lambda: choice([{"$count": {}}, {"$sum": 1}, {"$stdDevPop": "$_id"}, {"$addToSet": "x"}]),
        1, lambda: {choice(["$firstN", "$lastN", "$minN", "$maxN"]): {"n": count, "input": field()}},
        1, lambda: {choice(["$topN", "$bottomN"]): {"n": count, "sortBy": order, "output": field()}},
        0.5, lambda: {choice(["$top", "$bottom"]): {"sortBy": order, "output": field()}},
    )


def stages(facets=True):
    """A few stages whose results come in a definite order. A later sort could tie, so only the first may sort."""
    by_id = {"$sort": {"_id": 1}}
    outputs = lambda: {name: accumulator() for name in sample(NAMES, randint(0, 2))}
    unwind = named(path=field, preserveNullAndEmptyArrays_=lambda: True, includeArrayIndex_=lambda: choice(["i", "c.i"]))
    streaming = lambda: pick(
        5, reshape,
        2, lambda: {"$match": choice([queries.filter(1), {"$expr": {"$gt": [field(), field()]}}])},
        2, lambda: {"$unwind": choice([field, unwind])()},
        2, lambda: {choice(["$skip", "$limit"]): randint(0, 6)},
    )
    ending = lambda: pick(
        4, lambda: [],
        4, lambda: [{"$group": {"_id": choice([None, {"$type": field()}, field(), {"x": field()}]), **outputs()}},
                    {"$replaceWith": {"$mergeObjects": ["$$ROOT", {"_id": {"k": "$_id"}}]}}, by_id],
        1, lambda: [{"$count": "n"}],
        1, lambda: [{"$sortByCount": {"$type": field()}}, {"$sort": {"count": -1, "_id": 1}}],
        1, lambda: [{"$bucket": named(groupBy=lambda: choice([field(), "$_id"]), boundaries=lambda: [0, 2, 5],
                                      default_=lambda: "other", output_=outputs)()}],
        facets, lambda: [{"$facet": {"x": stages(False) or [{"$skip": 0}], "y": [{"$limit": 1}]}}],
    )
    start = [{"$sort": queries.sort()}] if facets and chance(0.25) else []
    return start + some(streaming, 0, 2) + ending()
