"""Tables of commands, each with the answer that MongoDB 6.0.5 gives, written in as data."""
import struct
from typing import NamedTuple

import bson
import pymongo
from bson import json_util
from bson.raw_bson import RawBSONDocument

from _cluster import Cluster

REFUSED = "refused"
UNSUPPORTED = 238


class Case(NamedTuple):
    name: str
    # For the collection `c`.
    documents: list
    # Commands, or functions of the database. Any may fail. The last one's answer is the case's.
    steps: list
    expected: object
    # Whether it is also a fix for some step to fail with code 238, which says that a feature is missing.
    may_be_unsupported: bool = False
    # Answers that differ from MongoDB's, and are right all the same.
    also_right: tuple = ()


def find(filter=None, on="c", **options):
    return {"find": on, "filter": filter or {}, "sort": {"_id": 1}, **options}


def find_ids(filter, **options):
    return find(filter, projection={"_id": 1}, **options)


def ids(*values):
    return [{"_id": value} for value in values]


def insert(*documents):
    return {"insert": "c", "documents": list(documents)}


def update(filter, change, **options):
    return {"update": "c", "updates": [{"q": filter, "u": change, **options}]}


def aggregate(*stages):
    return {"aggregate": "c", "pipeline": list(stages), "cursor": {}}


def index(key, name, **options):
    return {"createIndexes": "c", "indexes": [{"key": key, "name": name, **options}]}


def evaluates(name, expression, value, expected, **options):
    """A case for one expression, in which `$x` is the value."""
    steps = [aggregate({"$project": {"_id": 0, "result": expression}})]
    expected = expected if expected == REFUSED else [{"result": expected}]
    return Case(name, [{"_id": 1, "x": value}], steps, expected, **options)


def with_repeated_names(*fields):
    """A document such as Go's bson.D can hold."""
    body = b"".join(bson.encode({name: value})[4:-1] for name, value in fields)
    return RawBSONDocument(struct.pack("<i", len(body) + 5) + body + b"\0")


def answer(db, step):
    """The step's answer, and its error code if it has one."""
    try:
        if callable(step):
            return step(db), None
        reply = db.command(step)
    except pymongo.errors.OperationFailure as error:
        if error.code in (1, 8):
            return f"internal error: {error}", error.code
        return REFUSED, error.code
    if "writeErrors" in reply:
        return REFUSED, reply["writeErrors"][0]["code"]
    if "cursor" in reply:
        return reply["cursor"]["firstBatch"], None
    return {name: reply[name] for name in ("n", "nModified") if name in reply}, None


def exactly(value):
    """Tells types apart, and orders of fields."""
    return json_util.dumps(value, json_options=json_util.CANONICAL_JSON_OPTIONS)


def compare(cases):
    """A finding, for `run`. It prints each case that differs."""
    def finding():
        wrong = 0
        with Cluster(groups=1) as cluster:
            client = cluster.client()
            for number, case in enumerate(cases):
                db = client[f"case{number}"]
                if case.documents:
                    db.c.insert_many(case.documents)
                answers, codes = zip(*(answer(db, step) for step in case.steps))
                is_right = exactly(answers[-1]) in map(exactly, (case.expected, *case.also_right))
                if not is_right and not (case.may_be_unsupported and UNSUPPORTED in codes):
                    wrong += 1
                    print(f"{case.name}\n    expected {case.expected!r}\n    got      {answers[-1]!r}")
        return bool(wrong), f"{wrong} of {len(cases)} cases differ from MongoDB"
    return finding
