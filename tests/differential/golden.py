"""Asks a real MongoDB random questions, and records its answers for the document crate's tests/golden.rs to replay.

    cd tests; python3 -m differential.golden mongodb://127.0.0.1:27017 DIRECTORY [--seed N] [--scale N]

It needs pymongo and a server of its own, since it changes a server parameter. Each line of a file is one case, in
extended JSON. A line of `documents` gives the collection for the cases after it, and `on` picks one of them.
"""

import argparse
import json
import math
import random
from pathlib import Path

import pymongo
from bson import json_util
from bson.codec_options import DatetimeConversion
from bson.errors import InvalidBSON

from . import loops
from . import pipelines
from . import queries
from . import reports
from .values import chance, document, fields, path, value


def compact(item):
    """Extended JSON that keeps every type, but writes ints and finite doubles plainly."""
    if isinstance(item, dict):
        return {name: compact(inner) for name, inner in item.items()}
    if isinstance(item, list):
        return [compact(inner) for inner in item]
    if type(item) in (int, bool, str, type(None)) or type(item) is float and math.isfinite(item):
        return item
    return json.loads(json_util.dumps(item, json_options=json_util.CANONICAL_JSON_OPTIONS))


def finds(documents):
    return {"filter": queries.filter() if chance(0.95) else queries.bit_test()}


def schemas(documents):
    schema = queries.schema()
    return {"filter": {"$jsonSchema": {"properties": {random.choice("abc"): schema}} if chance(0.7) else schema}}


def sorts(documents):
    return {"filter": {}, "sort": queries.sort()}


def projections(documents):
    on = random.choice(documents)
    if chance(0.15):
        filter, array = queries.matching(on)
        return {"on": on["_id"], "filter": filter, "projection": {array + random.choice([".$", ".$", ".a.$"]): 1}}
    return {"on": on["_id"], "filter": {}, "projection": queries.projection(pipelines.computed)}


def updates(documents):
    on = random.choice(documents)
    if chance(0.85):
        return {"on": on["_id"], "update": {"q": queries.matching(on)[0], **queries.update(on)}}
    whole = [pipelines.reshape()] if chance(0.7) else {**fields(), **random.choice([{}, {"_id": on["_id"]}, {"_id": -1}])}
    return {"on": on["_id"], "update": {"q": {}, "u": whole}}


def positions(documents):
    on, array = random.choice(documents)["_id"], random.choice("abc")
    if chance(0.3):
        return {"on": on, "filter": queries.ambiguous(), "projection": {f"{array}.$": 1}}
    return {"on": on, "update": {"q": queries.ambiguous(), "u": {"$set": {f"{array}.$": 9}}}}


def upserts(documents):
    filter = {"_id": random.choice([7, {"$eq": 7}, {"$in": [7]}, {"x": 1}]), path(): value(), **queries.filter(1)}
    update = random.choice([queries.update(random.choice(documents))] * 4 + [{"u": fields()}, {"u": [{"$set": {"n": "$a"}}]}])
    return {"update": {"q": filter, **update, "upsert": True}}


def indexes(documents):
    return {"on": random.choice(documents)["_id"], "index": queries.index()}


def expressions(documents):
    return {"on": random.choice(documents)["_id"], "expression": pipelines.expression()}


def nested_loops(documents):
    return {"on": random.choice(documents)["_id"], "expression": loops.expression()}


def aggregations(documents):
    return {"pipeline": pipelines.stages()}


def report_stages(documents):
    return {"pipeline": reports.stages()}


# Each kind of case, with how many to record and how many documents to ask about.
KINDS = [
    (finds, 800, 24), (schemas, 150, 24), (sorts, 60, 12), (projections, 300, 24), (updates, 700, 24),
    (upserts, 120, 8), (indexes, 80, 24), (expressions, 1200, 8), (aggregations, 200, 6), (positions, 400, 8),
    (nested_loops, 400, 4), (report_stages, 400, 8),
]


def answer(database, case, documents):
    """The result that `replay` in golden.rs must give for this case."""
    collection = database.many
    if "on" in case or "update" in case:
        collection = database.one
        collection.delete_many({})
        if "on" in case:
            collection.insert_one(documents[case["on"]])
    if "update" in case:
        reply = database.command("update", collection.name, updates=[case["update"]])
        for error in reply.get("writeErrors", []):
            raise pymongo.errors.OperationFailure(error["errmsg"], error["code"])
        return list(collection.find())
    if "index" in case:
        database.command("createIndexes", collection.name, indexes=[case["index"]])
        collection.drop_indexes()
        return []
    if "expression" in case:
        return list(collection.aggregate([{"$replaceWith": {"v": case["expression"]}}]))
    if "pipeline" in case:
        return list(collection.aggregate(case["pipeline"]))
    if "projection" in case:
        return list(collection.find(case["filter"], case["projection"]))
    found = collection.find(case["filter"], sort=list(case.get("sort", {"_id": 1}).items()))
    return [document["_id"] for document in found]


def record(database, make, count, size):
    for number in range(count):
        if number % 200 == 0:
            documents = [{positions: queries.arrays, nested_loops: loops.document}.get(make, document)(id) for id in range(size)]
            database.many.delete_many({})
            database.many.insert_many(documents)
            yield {"documents": documents}
        case = make(documents)
        try:
            yield {**case, "result": answer(database, case, documents)}
        except pymongo.errors.OperationFailure as failure:
            yield {**case, "error": failure.code}
        except InvalidBSON:
            pass  # MongoDB has cut a character in half.


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("uri")
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=int, default=1)
    options = parser.parse_args()
    client = pymongo.MongoClient(options.uri, w=1, datetime_conversion=DatetimeConversion.DATETIME_MS)
    # MongoDB has two query engines, which give some errors different codes.
    client.admin.command("setParameter", 1, internalQueryFrameworkControl="forceClassicEngine")
    database = client[f"oracle{options.seed}"]
    options.directory.mkdir(parents=True, exist_ok=True)
    for make, count, size in KINDS:
        random.seed(f"{options.seed} {make.__name__}")
        with open(options.directory / f"{make.__name__}.jsonl", "w") as file:
            for case in record(database, make, count * options.scale, size):
                print(json.dumps(compact(case), separators=(",", ":"), ensure_ascii=False), file=file)
    client.drop_database(database)


if __name__ == "__main__":
    main()
