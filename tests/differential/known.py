"""The differences that README.md admits to. Each rule is as narrow as it can be made."""

import collections
import contextlib
import itertools
import re

from bson import Regex

from .compare import agrees, canonical, dumps
from .layouts import INVALID_TEXT

TRIES_MAX = 400
# In `$indexOfArray`, `$setEquals`, `$graphLookup`, a regular expression's options, and an upsert's `_id` that is an array.
OTHER_CODES = [(50809, 40090), (5887502, 17044), (13111, 40103), (51110, 51108), (54, 53)]
# A bad date with a bad zone, and a `$rename` from a positional path to an empty one. Taking either out changes too much.
TWO_FAULTS = [(16006, 40517), (56, 2)]
PATH_COLLISIONS = [{"error": 31249}, {"error": 31250}]


def reason(case, layout, answer, peer):
    """`peer` is MongoDB, which is asked again wherever that can prove the reason."""
    command, expected, text = case["command"], case["expected"], dumps(case["command"])
    mentions = lambda *words: any(f'"{word}"' in text for word in words)
    would_agree = lambda command: agrees(
        {**case, "expected": peer.answer({**case, "command": command})}, layout, answer
    )
    stages = command.get("pipeline", [])

    if layout.shard_key == {"k": "hashed"}:
        if answer == {"error": 61} and mentions("k"):
            return "a shard key cannot be an array"
        if expected == {"error": 11000} and upsert_made_twins(command, answer):
            return "_id is unique only within a group, unless it is the shard key"
    if (meta := case.get("options", {}).get("timeseries", {}).get("metaField")) and stages and "$match" in stages[0]:
        is_sorted = lambda path, value: path.split(".")[0] == meta and '"$' not in dumps(value)
        in_order = {path: with_fields_sorted(value) if is_sorted(path, value) else value for path, value in stages[0]["$match"].items()}
        if dumps(in_order) != dumps(stages[0]["$match"]) and would_agree({**command, "pipeline": [{"$match": in_order}, *stages[1:]]}):
            return "MongoDB sorts the names in a stored metaField, but not in a filter, which then misses what its own program wrote"
    if layout.indexed and answer == {"error": 171} and mentions("k"):
        return "a compound index cannot hold two arrays, and MongoDB was given no index"
    if mentions("$bottom", "$bottomN") and (mentions("$unwind") or '"_id":0' in text) and is_small(case):
        return "$bottom may break a tie either way"
    if mentions("$top", "$topN", "$bottom", "$bottomN") and re.search(r'"sortBy":\{[^}]*\.', text):
        with newer_engine(peer):
            if would_agree(command):
                return "MongoDB's two engines rank a group's documents differently by a path through an array"
    with unoptimised(peer):
        # It leaves out the fields that no stage needs even so, unless one needs them all.
        if (
            would_agree(command)
            or stages
            and would_agree({**command, "pipeline": [{"$replaceWith": "$$ROOT"}, *stages]})
        ):
            return "MongoDB agrees once its optimiser is switched off"
    if expected == {"error": 2} and would_agree({**command, "pipeline": sorted(stages[:2], key=list) + stages[2:]}):
        return "a $match after a $sort runs first, and may leave out a document that cannot be sorted"
    if answer in PATH_COLLISIONS and "error" in expected and mentions("$slice"):
        return "MongoDB reads a $slice whose path collides as an expression"
    if "error" in expected and "error" in answer:
        if any(would_agree(less) for less in itertools.islice(parts_removed(command), TRIES_MAX)):
            return "two faults, of which MongoDB names Waybill's once the other is taken out"
    if any("$unwind" in stage for stage in stages) and dumps(with_fields_sorted(expected)) == dumps(with_fields_sorted(answer)):
        if would_agree({**command, "pipeline": [{"$set": {"_id": "$_id"}}, *stages]}):
            return "MongoDB keeps no place for a removed field, in a document that $unwind passed on unchanged"
    if sees_holes(case, stages, layout, answer, peer):
        return "MongoDB keeps holes where $project dropped an array's items, which the next stage can see"
    if mentions("$graphLookup") and "$regularExpression" in dumps(case["collections"]) and is_small(case):
        return "MongoDB's $graphLookup takes a stored regular expression for a pattern"
    if mentions("$graphLookup") and agrees({**case, "expected": one_at_a_time(case, stages, peer)}, layout, answer):
        return "MongoDB's $graphLookup answers otherwise from its cache than for the first document"
    if mentions("$zip") and "error" not in expected and would_agree(with_null_defaults(command)):
        return "MongoDB's $zip shortens a row whose default is missing"
    if mentions("$floor", "$ceil") and ('"$numberDecimal":"-Infinity"' in text or "1E+400" in text):
        return "MongoDB's $floor of a huge or infinite decimal is NaN"
    if mentions("$round", "$trunc") and "1E+400" in text and canonical(expected, True) == canonical(answer, True):
        return "MongoDB pads a huge decimal with zeros when it rounds it"
    if mentions("$pow", "$ln", "$log", "$log10") and "$numberDecimal" in text and agrees({**case, "loose": True}, layout, answer):
        return "a decimal power or logarithm has other trailing digits"
    if answer == {"error": 238} and re.search(r'"\$(a?(sin|cos|tan)[h2]?|\w+To(Radians|Degrees))":.*\$numberDecimal', text):
        return "trigonometry on decimals is missing"
    if answer == {"error": 238} and expected == {"error": 5976500}:
        return "calendar operations far outside the years -9999 to 9999 are missing"
    if answer == {"error": 238} and mentions("$toDate", "$dateFromString", "$convert") and fails_to_convert(case, peer):
        return "dates as text in other forms are missing, so only some text is known to be no date"
    if mentions("$log") and dumps(expected) == dumps(answer).replace('Decimal":"-Infinity"', 'Decimal":"Infinity"') != dumps(answer):
        return "MongoDB's decimal logarithm of infinity is positive to any base"
    if mentions("$sum", "$avg") and dumps(expected) == dumps(answer) and '"$numberDecimal":"NaN"' in dumps(answer):
        return "a decimal NaN that a sum makes has no sign"
    unchanged = dumps(expected.get("main")) == dumps(case["collections"]["main"])
    if unchanged and answer.get("nModified") == 0 and dumps({**expected, "nModified": 0}) == dumps(answer):
        return "MongoDB counts some updates that change nothing as modifications"
    if expected == {"error": 2} and "error" not in answer and re.search(r'sort":\{[^}]*\.[01][."]', text):
        return "a sort may name two positions in one array, though both hold arrays"
    if differs_in_order_of_seed(command, expected, answer):
        return "MongoDB adds an upsert's equalities in the order of a hash table"
    if (expected.get("error"), answer.get("error")) in OTHER_CODES:
        return "MongoDB has a second code for the same fault, when an argument is constant or of one type"
    if (expected.get("error"), answer.get("error")) in TWO_FAULTS and mentions("timezone", "$rename"):
        return "two faults in one operator, of which MongoDB names the other"
    if expected == INVALID_TEXT:
        return "MongoDB cuts a character in half"
    return None


@contextlib.contextmanager
def unoptimised(peer):
    peer.client.admin.command("configureFailPoint", "disablePipelineOptimization", mode="alwaysOn")
    try:
        yield
    finally:
        peer.client.admin.command("configureFailPoint", "disablePipelineOptimization", mode="off")


@contextlib.contextmanager
def newer_engine(peer):
    was = peer.client.admin.command("setParameter", internalQueryFrameworkControl="trySbeEngine")["was"]
    try:
        yield
    finally:
        peer.client.admin.command("setParameter", internalQueryFrameworkControl=was)


def fails_to_convert(case, peer):
    """Whether MongoDB fails with 241, or would but for an `onError`."""

    def uncaught(item):
        if isinstance(item, dict):
            return {name: uncaught(inner) for name, inner in item.items() if name != "onError"}
        return list(map(uncaught, item)) if isinstance(item, list) else item

    return peer.answer({**case, "command": uncaught(case["command"])}) == {"error": 241}


def sees_holes(case, stages, layout, answer, peer):
    """Whether MongoDB agrees when a $project's results are written out, and then given to the remaining stages."""
    for place in (place for place, stage in enumerate(stages[:-1]) if "$project" in stage):
        ask = lambda **parts: peer.answer({**case, "command": {**case["command"], **parts}})
        given = {"$documents": {"$literal": ask(pipeline=stages[: place + 1]).get("documents", [])}}
        if agrees({**case, "expected": ask(aggregate=1, pipeline=[given, *stages[place + 1 :]])}, layout, answer):
            return True
    return False


def one_at_a_time(case, stages, peer):
    if "$facet" in stages[-1] and "documents" in case["expected"]:
        walks = {name: branch for name, branch in stages[-1]["$facet"].items() if "$graphLookup" in branch[-1]}
        walked = {name: one_at_a_time(case, stages[:-1] + branch, peer)["documents"] for name, branch in walks.items()}
        return {"documents": [{**facets, **walked} for facets in case["expected"]["documents"]]}
    alone = lambda document: {**case["command"], "pipeline": [{"$match": {"_id": document["_id"]}}, *stages]}
    answers = [peer.answer({**case, "command": alone(document)}) for document in case["collections"]["main"]]
    return {"documents": [result for answer in answers for result in answer.get("documents", [])]}


def with_null_defaults(item):
    """Each of a `$zip`'s defaults gives null where it was missing."""
    if isinstance(item, list):
        return list(map(with_null_defaults, item))
    if not isinstance(item, dict):
        return item
    operand = item.get("$zip")
    if isinstance(operand, dict) and isinstance(operand.get("defaults"), list):
        return {"$zip": {**operand, "defaults": [{"$ifNull": [default, None]} for default in operand["defaults"]]}}
    return {name: with_null_defaults(inner) for name, inner in item.items()}


def upsert_made_twins(command, answer):
    """An upsert whose filter gives its `_id` and no one shard key searches every group, and so must make none."""
    statements = command.get("updates", [{"q": command.get("query", {}), "upsert": command.get("upsert")}])
    filters = [statement["q"] for statement in statements if statement.get("upsert")]
    keys = collections.defaultdict(list)
    for document in answer.get("main", []):
        keys[repr(canonical(document["_id"], True))].append(repr(canonical(document.get("k"), True)))
    twins = {id: found for id, found in keys.items() if len(found) > 1}

    def may_make(id, filter):
        given = equalities(filter)
        if "_id" in given:
            return "k" in given and repr(canonical(given["_id"], True)) == id
        # An upsert also takes its `_id` from an `$in` or an `$or` of one.
        return "k" in given or '"_id"' not in dumps(filter)

    is_allowed = lambda id, found: len(set(found)) == len(found) and any(may_make(id, filter) for filter in filters)
    return bool(twins) and all(itertools.starmap(is_allowed, twins.items()))


def equalities(filter):
    """The fields to which it gives one value."""
    given = {}
    for name, test in filter.items():
        if name == "$and":
            given.update(pair for part in test for pair in equalities(part).items())
        elif isinstance(test, dict) and next(iter(test), "").startswith("$"):
            given.update({name: test["$eq"]} if "$eq" in test else {})
        elif not isinstance(test, (Regex, re.Pattern)):
            given[name] = test
    return given


def with_fields_sorted(item):
    if isinstance(item, dict):
        return {name: with_fields_sorted(item[name]) for name in sorted(item)}
    return list(map(with_fields_sorted, item)) if isinstance(item, list) else item


def differs_in_order_of_seed(command, expected, answer):
    """Whether all that differs is the order of fields in documents that upserts made from several equalities."""
    upserts = [statement for statement in command.get("updates", []) if statement.get("upsert")]
    # The `_id` is moved to the front, but only after a pipeline has seen the document.
    fixed = lambda upsert: set() if "$$ROOT" in dumps(upsert.get("u")) else {"_id"}
    if not any(len(equalities(upsert["q"]).keys() - fixed(upsert)) > 1 for upsert in upserts):
        return False
    made = [upserted["_id"] for upserted in expected.get("upserted", [])]
    settle = lambda document: with_fields_sorted(document) if document["_id"] in made else document
    settled = lambda result: canonical({**result, "main": list(map(settle, result.get("main", [])))}, False)
    return settled(expected) == settled(answer)


def is_small(case):
    """Whether it has been shrunk so far that all which it holds must matter."""
    return sum(map(len, case["collections"].values())) <= 5


def parts_removed(command):
    """The command less one field or item, at any depth, and then less two."""
    name = next(iter(command))
    once = [less for less in one_removed(command) if next(iter(less)) == name]
    yield from once
    yield from (twice for less in once for twice in one_removed(less) if next(iter(twice), None) == name)


def one_removed(item):
    if isinstance(item, dict):
        for name in item.keys() - {"let", "cursor"}:
            yield {other: inner for other, inner in item.items() if other != name}
            yield from ({**item, name: less} for less in one_removed(item[name]))
    elif isinstance(item, list):
        for place, inner in enumerate(item):
            yield item[:place] + item[place + 1 :]
            yield from ([*item[:place], less, *item[place + 1 :]] for less in one_removed(inner))
