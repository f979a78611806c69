"""What counts as the same answer, and cases as lines of extended JSON."""

import json
import math

import bson
from bson import Decimal128, json_util
from bson.codec_options import DatetimeConversion

from .golden import compact
from .layouts import PLAIN

JSON = json_util.JSONOptions(datetime_conversion=DatetimeConversion.DATETIME_MS)


def differences(case, subjects):
    """Each layout whose answer is not the expected one, with that answer."""
    answers = ((subject, subject.answer(case)) for subject in subjects)
    return [(subject, answer) for subject, answer in answers if answer and not agrees(case, subject.layout, answer)]


def agrees(case, layout, answer):
    expected = case["expected"]
    if "error" in expected and "error" in answer:
        # Two documents may fail in two ways, and only one layout meets them in MongoDB's order.
        return expected == answer or layout != PLAIN
    return canonical(expected, case.get("loose")) == canonical(answer, case.get("loose"))


def canonical(item, loose):
    """Types and the order of fields count, but not a double's last digits. If loose, nor do the order of an array's
    items and the type of a number, since which of 1 and 1.0 stands for both depends on which came first."""
    if isinstance(item, dict):
        return "{" + ",".join(f"{name}:{canonical(inner, loose)}" for name, inner in item.items()) + "}"
    if isinstance(item, list):
        items = [canonical(inner, loose) for inner in item]
        return "[" + ",".join(sorted(items) if loose else items) + "]"
    if loose and isinstance(item, (int, float, Decimal128)) and not isinstance(item, bool):
        item = float(item.to_decimal() if isinstance(item, Decimal128) else item) + 0.0
    if isinstance(item, float):
        return "nan" if math.isnan(item) else f"{item:.12e}"
    return bson.encode({"": item}).hex()


def dumps(item):
    return json.dumps(compact(item), separators=(",", ":"), ensure_ascii=False)


def read(path):
    """A case that lists no collections or indexes has those of the one before it."""
    case = {}
    for line in path.read_text().splitlines():
        shared = {name: case[name] for name in ("collections", "indexes") if name in case}
        case = {**shared, **json.loads(line, object_hook=decode)}
        yield case


def decode(item):
    """A filter's `$regex` and `$type` are operators, though old extended JSON gave them another meaning."""
    is_value = len(item) == 1 and next(iter(item)) not in ("$regex", "$type", "$ref")
    return json_util.object_hook(item, JSON) if is_value else item


def write(file, cases):
    previous = {}
    for case in cases:
        is_repeat = lambda name: name in ("collections", "indexes") and case[name] is previous.get(name)
        print(dumps({name: part for name, part in case.items() if not is_repeat(name)}), file=file, flush=True)
        previous = case
