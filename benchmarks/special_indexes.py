"""Times collated, geospatial, text and wildcard indexes on servers that are already up, one query at a time.

    python -m benchmarks.special_indexes --documents 200000 URI URI...

The servers take turns at each query, and must give the same number of results.
"""

import argparse
import itertools
import random
import statistics
import time
from collections.abc import Callable
from typing import Any

from pymongo import MongoClient
from pymongo.collection import Collection

CASELESS = {"locale": "en", "strength": 2}
SCORE = {"$meta": "textScore"}
Task = Callable[[Collection, random.Random], Any]
INDEXES: dict[str, Task] = {
    "collated": lambda it, _: it.create_index("login", collation=CASELESS),
    "2dsphere": lambda it, _: it.create_index([("at", "2dsphere")]),
    "text": lambda it, _: it.create_index([("note", "text")]),
    "wildcard": lambda it, _: it.create_index([("of.$**", 1)]),
}
SYLLABLES = [consonant + vowel for consonant in "bcdfghklmnprstvw" for vowel in "aou"]
WORDS = ["".join(random.Random(number).choices(SYLLABLES, k=3)) + "k" for number in range(20_000)]
# Zipf's law.
FREQUENCIES = list(itertools.accumulate(1 / (rank + 10) for rank in range(len(WORDS))))


def point(draw: random.Random) -> dict[str, Any]:
    return {"type": "Point", "coordinates": [draw.gauss(10, 3), draw.gauss(55, 2)]}


def zone(draw: random.Random) -> dict[str, Any]:
    x, y = point(draw)["coordinates"]
    return {"$geometry": {"type": "Polygon", "coordinates": [[[x, y], [x + 1, y], [x + 0.5, y + 0.6], [x, y]]]}}


def document(number: int) -> dict[str, Any]:
    draw = random.Random(number)
    note = " ".join(draw.choices(WORDS, cum_weights=FREQUENCIES, k=20))
    of = {f"f{draw.randrange(50)}": draw.randrange(1000) for _ in range(5)}
    return {"_id": number, "login": f"Åse{number}", "at": point(draw), "note": note, "of": of}


def search(draw: random.Random, ranks: range, words: int = 1) -> dict[str, Any]:
    return {"$text": {"$search": " ".join(WORDS[draw.choice(ranks)] for _ in range(words))}}


QUERIES: dict[str, Task] = {
    "one by a collated index": lambda it, draw: it.find({"login": f"ÅSE{draw.randrange(1000)}"}, collation=CASELESS),
    "first 10 by a collation, no index": lambda it, draw: it.find(sort=[("login", 1)], limit=10, collation={"locale": "nb"}),
    "nearest 10": lambda it, draw: it.find({"at": {"$near": {"$geometry": point(draw)}}}, limit=10),
    "nearest 1,000 by $geoNear": lambda it, draw: it.aggregate(
        [{"$geoNear": {"near": point(draw), "distanceField": "d"}}, {"$limit": 1000}, {"$project": {"d": 1}}]
    ),
    "count within a polygon": lambda it, draw: range(it.count_documents({"at": {"$geoWithin": zone(draw)}})),
    "a rare word": lambda it, draw: it.find(search(draw, range(10_000, 20_000))),
    "count a common word": lambda it, draw: range(it.count_documents(search(draw, range(20, 50)))),
    "best 10 for two common words": lambda it, draw: it.find(search(draw, range(20, 50), 2), sort=[("s", SCORE)], limit=10),
    "a wildcard path": lambda it, draw: it.find({f"of.f{draw.randrange(50)}": draw.randrange(1000)}),
}


def report(name: str, collections: list[Collection], task: Task, most: int) -> None:
    times: list[list[float]] = [[] for _ in collections]
    deadline = time.monotonic() + 1.5
    for seed in itertools.takewhile(lambda seed: seed < 3 or time.monotonic() < deadline, range(most)):
        counts = set()
        for collection, taken in zip(collections, times, strict=False):
            draw, began = random.Random(f"query {seed}"), time.perf_counter()
            counts.add(len(list(task(collection, draw))))
            taken.append(time.perf_counter() - began)
        assert len(counts) == 1, f"{name}: {counts}"
    print(f"| {name} |", " | ".join(f"{1000 * statistics.median(taken):,.2f}" for taken in times), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--documents", type=int, default=200_000)
    parser.add_argument("uris", nargs="+")
    options = parser.parse_args()
    collections: list[Collection] = [MongoClient(uri).special_indexes_benchmark.depots for uri in options.uris]
    documents = [document(number) for number in range(options.documents)]
    for collection in collections:
        collection.drop()
        collection.insert_many(documents)
    print("| Median, ms |", " | ".join(options.uris), "|")
    for name, build in INDEXES.items():
        report(f"build a {name} index", collections, build, 1)
    for name, query in QUERIES.items():
        report(name, collections, query, 300)
    for collection in collections:
        collection.drop()


if __name__ == "__main__":
    main()
