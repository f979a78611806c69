"""Gives each argument of each command a value of every type, and compares what MongoDB and Waybill then do.

    cd tests; python3 -m differential.arguments MONGODB_URI WAYBILL_URI [--record]

MongoDB must be a replica set. Waybill may refuse more than it does, but must refuse all that it refuses, and where both
accept a command they must give the same reply and leave the same database.
"""

import argparse
import collections
import json
import sys
from pathlib import Path

import pymongo
from bson import Binary, DatetimeMS, Decimal128, Int64, MinKey, Regex
from pymongo.errors import OperationFailure

from .compare import canonical, dumps

VALUES = [
    None, True, False, 0, 1, -1, 2, 1.0, 0.5, 1.5, -0.5, float("nan"), float("inf"), 1e19, Int64(1), Int64(2**40),
    Int64(-(2**63)), Decimal128("1"), Decimal128("0"), "", "other", "false", {}, {"x": 1}, [], [1], [{}],
    DatetimeMS(1), Binary(b"\1"), Regex("a"), MinKey(),
]
DATABASE = "arguments"
MAX_TIME_EXPIRED = 50
# For each argument, an `x` for each of those values that must be refused. `make test` checks them.
REFUSED = Path(__file__).parent / "cases/arguments.json"
ORDER = {"sort": {"_id": -1}}
QUERY = {"a": {"$gte": 1}}
SET = {"$set": {"b": 1}}
CONCERN = {"writeConcern": {"w": 1, "j": False, "fsync": False}}
GENERIC = {"maxTimeMS": 0, "readConcern": {"level": "local"}, "comment": 1, "collation": {"locale": "simple"}}
INDEX = {"key": {"b": 1}, "name": "b", "unique": True, "sparse": True, "hidden": True, "background": True}
BY_ID = {"sort": {"_id": 1}}

# The operands of the query language are arguments too.
TESTS = [
    *({"list": {name: operand}} for name, operand in [
        ("$exists", True), ("$type", [16]), ("$size", 3), ("$mod", [2, 1]), ("$in", [1]), ("$nin", [1]), ("$all", [1]),
        ("$bitsAllSet", [0]), ("$elemMatch", {"$gt": 2}), ("$not", {"$lte": 2}), ("$ne", 1),
    ]),
    {"text": {"$regex": "A", "$options": "i"}},
    {"$or": [{"$expr": True}], "$nor": [{"$alwaysFalse": 1}], "$comment": ""},
    {"$jsonSchema": {"required": ["a"], "minProperties": 1, "additionalProperties": True, "title": "", "bsonType": "object"}},
    {"$jsonSchema": {"properties": {"a": {"minimum": 1, "exclusiveMinimum": False, "multipleOf": 1, "enum": [1, 2]}}}},
    {"$jsonSchema": {"properties": {"list": {"maxItems": 3, "uniqueItems": True, "items": {}}, "text": {"maxLength": 3}}}},
]
PROJECTIONS = [{"list": {"$slice": [1, 1]}}, {"_id": 0, "a": 1}, {"list": {"$elemMatch": {"$gt": 1}}}, {"inner": {"x": 1}}]
UPDATES = [
    *({name: {"a": 2}} for name in ["$set", "$unset", "$inc", "$mul", "$min", "$max"]),
    *({name: {"list": operand}} for name, operand in [
        ("$pop", 1), ("$pull", 1), ("$pullAll", [1]), ("$addToSet", {"$each": [1]}), ("$rename", "moved"),
        ("$push", {"$each": [9], "$position": 1, "$slice": 3}), ("$push", {"$each": [9], "$sort": {"x": -1}}),
    ]),
    {"$bit": {"a": {"xor": 3}}},
    [{"$unset": ["a"]}, {"$replaceWith": "$$ROOT"}],
]
STAGES = [
    {"$unwind": {"path": "$list", "includeArrayIndex": "i", "preserveNullAndEmptyArrays": True}},
    {"$project": {"_id": 1, "a": 1}},
    {"$set": {"inner": {"y": 1}}},
    {"$replaceRoot": {"newRoot": "$inner"}},
    {"$group": {"_id": "$a", "n": {"$sum": 1}, "m": {"$maxN": {"n": 1, "input": "$a"}}}},
    {"$group": {"_id": None, "n": {"$count": {}}, "t": {"$topN": {"n": 2, "sortBy": {"a": -1}, "output": "$a"}}}},
    {"$bucket": {"groupBy": "$a", "boundaries": [0, 2], "default": 9, "output": {"n": {"$sum": 1}}}},
    {"$sortByCount": "$a"},
    {"$facet": {"x": [{"$count": "n"}]}},
    {"$lookup": {"from": "main", "localField": "a", "foreignField": "_id", "as": "j"}},
    {"$lookup": {"from": "other", "let": {}, "pipeline": [], "as": "j"}},
    {"$unionWith": {"coll": "other", "pipeline": []}},
    {"$graphLookup": {"from": "main", "startWith": 0, "connectFromField": "a", "connectToField": "_id", "as": "j", "maxDepth": 0}},
]

# Each is valid as it stands, and lists the arguments to vary.
COMMANDS = [
    {"dropDatabase": 1},
    {"drop": "main"},
    {"renameCollection": f"{DATABASE}.main", "to": f"{DATABASE}.other", "dropTarget": True, "stayTemp": False},
    {"renameCollection": f"{DATABASE}.main", "to": f"{DATABASE}.view", "dropTarget": True},
    {"renameCollection": f"{DATABASE}.view", "to": f"{DATABASE}.other", "dropTarget": True},
    {"dropIndexes": "main", "index": "a_1"},
    {"dropIndexes": "main", "index": {"a": 1}},
    {"delete": "main", "deletes": [{"q": QUERY, "limit": 0, "hint": "a_1"}], "ordered": True, "let": {}},
    {
        "update": "main",
        "updates": [{"q": QUERY, "u": SET, "multi": False, "hint": "a_1", "arrayFilters": []}],
        "bypassDocumentValidation": False,
    },
    {"update": "main", "updates": [{"q": {"_id": 9}, "u": SET, "upsert": False}]},
    {"insert": "main", "documents": [{"_id": 1}, {"_id": 9}], "ordered": False},
    {"insert": "main", "documents": [{"_id": 9}], **CONCERN},
    {"findAndModify": "main", "query": QUERY, **ORDER, "remove": True, "fields": {"a": 1}},
    {"findAndModify": "main", "query": {"_id": 9}, "update": SET, "new": True, "upsert": True, "arrayFilters": []},
    {"create": "made", "validator": {"a": 1}, "validationLevel": "strict", "validationAction": "error", "capped": False},
    {"create": "made", "viewOn": "main", "pipeline": []},
    {"collMod": "main", "validator": {"a": 1}, "validationLevel": "strict", "validationAction": "error"},
    {"collMod": "main", "index": {"name": "a_1", "hidden": True}},
    {"collMod": "main", "index": {"keyPattern": {"a": 1}, "expireAfterSeconds": 5}},
    {"collMod": "view", "viewOn": "other", "pipeline": []},
    {"createIndexes": "main", "indexes": [INDEX], "commitQuorum": 1, "ignoreUnknownIndexOptions": False},
    {
        "createIndexes": "main",
        "indexes": [{"key": {"b": 1}, "name": "b", "expireAfterSeconds": 5, "partialFilterExpression": {"a": 1}}],
    },
    {"listIndexes": "main", "cursor": {"batchSize": 5}},
    {"listCollections": 1, "filter": {"name": "main"}, "nameOnly": True, "authorizedCollections": False},
    {"listDatabases": 1, "filter": {"name": DATABASE}, "nameOnly": True, "authorizedDatabases": False},
    {"find": "main", "filter": QUERY, **ORDER, "projection": {"a": 1}, "skip": 0, "limit": 5, "batchSize": 5, **GENERIC},
    {
        "find": "main",
        "hint": {"a": 1},
        "min": {"a": 1},
        "max": {"a": 3},
        **dict.fromkeys(["singleBatch", "noCursorTimeout", "allowDiskUse", "allowPartialResults", "oplogReplay"], False),
        **dict.fromkeys(["tailable", "returnKey", "showRecordId"], False),
    },
    {"find": "main", "hint": {"$natural": 1}},
    {"count": "main", "query": QUERY, "skip": 0, "limit": 5, "hint": "a_1"},
    {"distinct": "main", "key": "a", "query": QUERY},
    {"aggregate": "main", "pipeline": [{"$sort": {"a": -1}}], "cursor": {"batchSize": 5}, "allowDiskUse": True, "explain": False},
    {"aggregate": "main", "pipeline": [{"$skip": 1}, {"$limit": 2}, {"$count": "n"}], "cursor": {}},
    {"aggregate": "main", "pipeline": [{"$out": "view"}], "cursor": {}},
    {"aggregate": "main", "pipeline": [{"$out": {"db": DATABASE, "coll": "other"}}], "cursor": {}},
    {"aggregate": "main", "pipeline": [{"$merge": {"into": "view"}}], "cursor": {}},
    {"explain": {"count": "main"}, "verbosity": "queryPlanner"},
    {"killCursors": "main", "cursors": [Int64(5)]},
    {"killOp": 1, "op": 123456789},
    {"collStats": "main", "scale": 1},
    {"dbStats": 1, "scale": 1, "freeStorage": 0},
    {"validate": "main", "full": False},
    {"dropAllUsersFromDatabase": 1},
    {"usersInfo": 1, "showCredentials": False, "showPrivileges": False},
    {"rolesInfo": 1, "showBuiltinRoles": False},
    {"endSessions": []},
    {"profile": -1},
    *({"find": "main", "filter": test, **BY_ID} for test in TESTS),
    *({"find": "main", "projection": projection, **BY_ID} for projection in PROJECTIONS),
    *({"update": "main", "updates": [{"q": {"_id": 1}, "u": update}]} for update in UPDATES),
    *({"aggregate": "main", "pipeline": [stage, {"$sort": {"_id": 1}}], "cursor": {}} for stage in STAGES),
]
ON_ADMIN = {"renameCollection", "listDatabases", "killOp"}
OPAQUE = {"documents", "validator", "q", "query", "min", "max", "explain"}
COMPARED = ["n", "nModified", "upserted", "value", "values", "lastErrorObject"]

# By command and argument: the values for which Waybill differs, and why that is harmless.
EXCUSES = {
    ("insert", "writeConcern.w"): ([0, 2**40], "the reply says what was written, and whether the concern was met"),
    ("findAndModify", "update"): ([[]], "an empty list of array filters is allowed beside a pipeline, as in `update`"),
    ("create", "validator"): ([{}], "an empty validator is listed"),
    ("createIndexes", "commitQuorum"): ([2], "the peer has one member"),
    ("find", "hint.a"): ([2, 0.5, 1.5, float("inf"), 1e19, 2**40], "any positive number means ascending"),
    ("count", "limit"): ([-(2**63)], "a limit's sign is ignored, even where the peer cannot negate it"),
    ("killCursors", "killCursors"): ([""], "a cursor is known by its ID alone"),
    ("killCursors", "cursors"): ([[1]], "an ID may be any whole number"),
    ("killOp", "op"): ([2**40, -(2**63), "", "other", "false"], "a router's IDs are strings, and the peer is no router"),
    ("dbStats", "scale"): ([2**40], "a scale may have 64 bits"),
    ("usersInfo", "usersInfo"): ([[]], "an empty list names nobody"),
    ("usersInfo", "showPrivileges"): (VALUES, "roles can be shown for all users at once"),
    ("update", "updates.0.u.$push.list.$position"): ([2**40], "nModified counts only documents that changed"),
    ("update", "updates.0.u.$push.list.$each"): ([[]], "nModified counts only documents that changed"),
    **{
        ("aggregate", f"pipeline.0.{path}"): ([MinKey()], "the peer's newer engine wraps it in a document")
        for path in ["$group._id", "$group.m.$maxN.input", "$group.t.$topN.output", "$bucket.default"]
    },
}


def variants(item):
    """Each way to give one part of the item another value, with that part's path."""
    for place in item if isinstance(item, dict) else range(len(item)) if isinstance(item, list) else []:
        having = lambda part: {**item, place: part} if isinstance(item, dict) else [*item[:place], part, *item[place + 1 :]]
        # The driver sends a batch's statements beside the command, where they can only be documents.
        if isinstance(item, dict) and place not in ("documents", "updates", "deletes"):
            yield from ((place, value, having(value)) for value in VALUES)
        if item[place] not in (QUERY, SET, BY_ID["sort"], {"$sort": {"_id": 1}}) and place not in OPAQUE:
            yield from ((f"{place}.{path}", value, having(part)) for path, value, part in variants(item[place]))


class Server:
    def __init__(self, client):
        self._client, self._database = client, client[DATABASE]
        self._reset()
        self.initial = self.state()

    def answer(self, command):
        """The command's error, or else its reply and what it has changed."""
        name, reply = next(iter(command)), self.send(command)
        answer = {field: reply[field] for field in COMPARED if field in reply}
        if "cursor" in reply:
            listed = reply["cursor"]["firstBatch"]
            answer["documents"] = sorted({it["name"] for it in listed} - {"system.views"}) if name.startswith("list") else listed
        if "writeErrors" in reply:
            answer = {"error": reply["writeErrors"][0]["code"]}
        if (state := self.state()) != self.initial:
            answer["leaves"] = state
            self._reset()
        return answer

    def send(self, command):
        """The reply. A failure of the whole command is shown as one of its first write."""
        try:
            return (self._client.admin if next(iter(command)) in ON_ADMIN else self._database).command(command)
        except OperationFailure as failure:
            return {"writeErrors": [{"code": failure.code}]}

    def _reset(self):
        self._client.drop_database(DATABASE)
        self._database.main.create_index("a")
        self._database.main.insert_many(
            {"_id": n, "a": n, "list": [n, n + 1, n + 2], "text": "abc"[:n], "inner": {"_id": n, "x": n}} for n in range(4)
        )
        self._database.other.insert_one({"_id": 7})
        self._database.command("create", "view", viewOn="main", pipeline=[{"$limit": 9}])

    def state(self):
        state = {}
        for entry in sorted(self._database.list_collections(), key=lambda entry: entry["name"]):
            if not entry["name"].startswith("system."):
                collection, described = self._database[entry["name"]], dict(sorted(entry["options"].items()))
                if entry["type"] == "collection":
                    described["indexes"] = [dict(sorted(index.items())) for index in collection.list_indexes()]
                    described["documents"] = list(collection.find(sort=[("_id", 1)]))
                state[entry["name"]] = described
        return state


def cases():
    """Each command to try: its original's number, the path that is varied, its value, and the command."""
    seen = set()  # Top-level arguments are varied once for each kind of command.
    for number, valid in enumerate(COMMANDS):
        name, varied = next(iter(valid)), list(variants(valid))
        yield number, "", None, valid
        yield from ((number, *variant) for variant in varied if (name, variant[0]) not in seen or "." in variant[0])
        seen.update((name, path) for path, *_ in varied)


def is_excused(name, path, value):
    return value in EXCUSES.get((name, path), [[]])[0]


def fault(expected, answer):
    if "error" in answer:
        return "changed something and failed" if "leaves" in answer and "leaves" not in expected else None
    if "error" in expected:
        return "accepted what MongoDB refuses"
    return None if canonical(expected, True) == canonical(answer, True) else "did something else"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mongodb")
    parser.add_argument("waybill")
    parser.add_argument("--record", action="store_true", help=f"write which commands both refuse to {REFUSED.name}")
    options = parser.parse_args()
    peer, subject = (Server(pymongo.MongoClient(uri, w=1)) for uri in (options.mongodb, options.waybill))
    faults, refused = collections.defaultdict(list), collections.defaultdict(str)
    for number, path, value, command in cases():
        expected, name = peer.answer(command), next(iter(command))
        found = fault(expected, subject.answer(command))
        if expected.get("error") == MAX_TIME_EXPIRED:
            expected, found = {}, None
        if found and not is_excused(name, path, value):
            faults[name, path, found].append(value)
        refused[f"{number} {name} {path}"] += "x" if "error" in expected and "leaves" not in expected and not found else "."
    for (name, path, found), values in faults.items():
        print(f"{name}, {path}: {found}: {dumps(values)}")
    if options.record:
        REFUSED.write_text(json.dumps(refused, indent=0) + "\n")
    sys.exit(bool(faults))


if __name__ == "__main__":
    main()
