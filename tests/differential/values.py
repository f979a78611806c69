"""Random values and documents, drawn from pools small enough that they often meet."""

from random import choice, choices, randint, random, sample

from bson import Binary, DatetimeMS, Decimal128, Int64, MaxKey, MinKey, ObjectId, Regex, Timestamp

NAMES = ["a", "b", "c"]
ODD_NUMBERS = [
    1.0, 2.5, -2.5, -0.0, 0.1, 1e300, 1234567.891, 1e-7, 2.0**53, 2.0**63, float("nan"), float("inf"), float("-inf"),
    2**31 - 1, -(2**31), 255, 1550, Int64(1), Int64(-3), Int64(2**53 + 1), Int64(2**63 - 1), Int64(-(2**63)),
    *map(Decimal128, ["1", "2.50", "0.1", "-7.25", "0E-3", "19.99", "1E+400", "NaN", "-Infinity"]),
]
STRINGS = ["", "a", "ab", "abc", "B", "b", "a b,c", "é1ü", " x ", "12", "-1.5", "ab\n", "a\0"]
DATES = [DatetimeMS(ms) for ms in [0, -1, 1582934400123, 1609459199999, 1616893200000, 1635640200000, 1706702400500]]
OTHERS = [
    True, False, *DATES[:3], ObjectId("5f0000000000000000000001"), Binary(b"\x05", 0), Binary(b"\x01\x02", 5),
    Timestamp(1600000000, 2), MinKey(), MaxKey(), Regex("^a", ""),
]


def chance(probability):
    return random() < probability


def pick(*weighted):
    """Calls one of the functions in `weight, function, weight, function, ...`."""
    return choices(weighted[1::2], weighted[::2])[0]()


def some(make, least=0, most=3):
    return [make() for _ in range(randint(least, most))]


def small():
    return randint(-1, 3)


def number():
    return small() if chance(0.6) else choice(ODD_NUMBERS)


def scalar():
    return pick(8, number, 3, lambda: choice(STRINGS), 1.5, lambda: None, 1, lambda: choice(OTHERS))


def fields(depth=1):
    return {name: value(depth) for name in sample(NAMES, randint(0, 3))}


def array(depth=1):
    item = choice([small, scalar, lambda: fields(depth), lambda: value(depth)])
    return some(item, 0, 3)


def value(depth=1):
    if depth <= 0:
        return scalar()
    return pick(4, scalar, 3, lambda: array(depth - 1), 2, lambda: fields(depth - 1))


def document(id):
    return {"_id": id, **{name: value(2) for name in sample(NAMES, randint(2, 3))}}


def path(indexes=True):
    rest = NAMES * 2 + ["0", "1"] * indexes
    return ".".join([choice(NAMES), *(choice(rest) for _ in range(choice([0, 0, 0, 1, 1, 2])))])


def path_in(value, positional=()):
    """A path that mostly follows what the value holds."""
    names = []
    while not names or chance(0.6):
        if isinstance(value, dict) and set(value) - {"_id"} and chance(0.85):
            names.append(choice([name for name in value if name != "_id"]))
            value = value[names[-1]]
        elif isinstance(value, list) and chance(0.9):
            names.append(choice(["0", "1", "4", *positional]))
            value = choice(value or [None])
        elif not names or chance(0.25):
            names.append(choice(NAMES + ["d", "10", "9"]))
            value = None
    return ".".join(names), value
