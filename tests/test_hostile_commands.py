"""Well-formed BSON with absurd values in every place: each command gets an answer, and no process dies of it."""

import copy
import os
import random

import bson
import pytest
from bson import Decimal128, Int64, MaxKey, MinKey, Regex, Timestamp
from harness import shard
from raw import Connection, new_session

pytestmark = pytest.mark.waybill_only

ROUNDS = int(os.environ.get("WAYBILL_TEST_ROUNDS", 4000))

ABSURD = [
    *[0, 1, -1, 2**31 - 1, -(2**31), Int64(2**63 - 1), Int64(-(2**63)), Int64(2**32), 1e308, 0.5],
    *[float("nan"), float("inf"), Decimal128("NaN"), Decimal128("9E+6000"), None, True, MinKey(), MaxKey()],
    *["", "$", "$$", "$n", ".", "a..b", "a.$", "a\0b", "hashed", "é" * 40_000, "a." * 300 + "a", b"", Regex("(", "")],
    *[[], {}, [[]], [{}], [None], {"": 1}, {"$": 1}, {"a.b": 1}, {"_id": [1]}, {"$in": []}, {"$gt": MaxKey()}],
    *[Timestamp(0, 0), Timestamp(1, 1), Timestamp(2**32 - 1, 2**32 - 1), bson.DatetimeMS(-(2**63)), bson.Code("x")],
]
NAMES = ["", "$", "_id", "a.0", "a.99999999999", "a.$[]", "a.$[x]", "$or", "$natural", "limit", "sort", "hint", "n"]


def commands(name, database):
    namespace, query = f"{database}.{name}", {"n": {"$gte": 1, "$lt": 9}, "_id": {"$in": [1, 2, 3]}}
    change = {"$inc": {"n": 1}, "$push": {"a": {"$each": [1], "$position": 0, "$slice": 3, "$sort": 1}}}
    window = {"skip": 1, "limit": 2, "hint": {"n": 1}}
    find = {"find": name, "filter": query, "sort": {"n": 1}, "projection": {"a": {"$slice": [0, 1]}}, **window}
    stages = [
        {"$match": {"n": {"$mod": [2, 1]}}},
        {"$sort": {"n": 1}},
        {"$skip": 1},
        {"$limit": 5},
        {"$project": {"a": {"$slice": ["$a", 1, 2]}, "s": {"$substrCP": ["abc", 1, 1]}, "r": {"$round": ["$n", 1]}}},
        {"$unwind": {"path": "$a", "includeArrayIndex": "i"}},
        {"$group": {"_id": {"$multiply": ["$r", 2]}, "n": {"$sum": "$i"}}},
    ]
    update = {"update": 0, "filter": {"_id": 2}, "updateMods": [{"$set": {"n": {"$add": ["$n", 1]}}}], "upsert": True}
    return [
        (database, {**find, "batchSize": 1}),
        (database, {"find": name, "readConcern": {"level": "snapshot", "atClusterTime": Timestamp(1, 1)}}),
        (database, {"explain": find, "verbosity": "executionStats"}),
        (database, {"getMore": Int64(1), "collection": name, "batchSize": 1}),
        (database, {"killCursors": name, "cursors": [Int64(1)]}),
        (database, {"count": name, "query": query, **window}),
        (database, {"distinct": name, "key": "a.0", "query": query}),
        (database, {"aggregate": name, "pipeline": stages, "cursor": {"batchSize": 1}}),
        (database, {"insert": name, "documents": [{"_id": 1, "n": 1, "a": [1]}, {"n": 2}], "ordered": False}),
        (database, {"update": name, "updates": [{"q": {"_id": 1}, "u": change, "upsert": True, "multi": False}]}),
        (database, {"update": name, "updates": [{"q": query, "u": {"$set": {"a.1": 1}}, "multi": True}]}),
        (database, {"delete": name, "deletes": [{"q": {"n": {"$ne": 1}}, "limit": 1}]}),
        (database, {"findAndModify": name, "query": query, "update": change, "sort": {"n": -1}, "fields": {"n": 1}}),
        (database, {"createIndexes": name, "indexes": [{"key": {"n": 1}, "name": "n_1", "sparse": False}]}),
        (database, {"dropIndexes": name, "index": {"n": 1}}),
        (database, {"listIndexes": name, "cursor": {"batchSize": 1}}),
        (database, {"listCollections": 1, "filter": {"name": name}}),
        (database, {"locate": name, "keys": [{"_id": 1}]}),
        ("config", {"find": "chunks", "filter": {"ns": namespace}, "sort": {"min": 1}, "skip": 1, "limit": 2}),
        ("admin", {"bulkWrite": 1, "ops": [update, {"insert": 0, "document": {}}], "nsInfo": [{"ns": namespace}]}),
        ("admin", {"shardCollection": namespace, "key": {"_id": "hashed"}, "unique": False}),
        ("admin", {"split": namespace, "middle": {"_id": Int64(5)}}),
        ("admin", {"moveRange": namespace, "min": {"_id": Int64(5)}, "max": {"_id": MaxKey()}, "toShard": "g1"}),
        ("admin", {"transactionStatus": 1, "sessionId": new_session(), "transactionNumber": Int64(1)}),
        ("admin", {"commitTransaction": 1, "recoveryToken": {"a": b"\1\2\3"}, "writeConcern": {"w": 1}}),
        ("admin", {"abortTransaction": 1}),
    ]


def places(value):
    """Every container and key within a document."""
    keys = value if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else ()
    for key in keys:
        yield value, key
        yield from places(value[key])


def spoil(command, dice):
    """Changes one value or name, but not the command's own, which say what may be harmed."""
    container, key = dice.choice(list(places(command))[1:])
    if isinstance(container, dict) and dice.random() < 0.2:
        container[dice.choice(NAMES)] = container.pop(key)
    else:
        container[key] = copy.deepcopy(dice.choice(ABSURD))


@pytest.mark.parametrize("placement", ["plain", "spread"])
def test_absurd_values_get_answers(cluster, db, placement):
    if placement == "spread":
        shard(db.spread)
    dice = random.Random(placement)
    menu = commands(placement, db.name)
    with Connection(cluster.ports[0]) as connection:
        for _ in range(ROUNDS // 4):
            transaction = {"lsid": new_session(), "txnNumber": Int64(1)}
            fields = dice.choice([{}, {}, transaction, {**transaction, "autocommit": False, "startTransaction": True}])
            for _ in range(4):
                database, command = dice.choice(menu)
                command = copy.deepcopy({**command, **fields, "maxTimeMS": 30_000})
                for _ in range(dice.randrange(3)):
                    spoil(command, dice)
                reply = connection.command(database, command)
                assert reply, f"{command!r:.2000} closed its connection:{cluster.log_tails()}"
                assert reply.get("code") not in (1, 6), f"{command!r:.2000} got {reply}:{cluster.log_tails()}"
            connection.command("admin", {"killAllSessions": []})
    db[placement].insert_one({"_id": "after"})
    assert db[placement].find_one("after")
