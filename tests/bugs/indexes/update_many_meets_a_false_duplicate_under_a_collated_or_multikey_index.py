"""A stop is removed from a route, and one `updateMany` moves each later stop up by one, with a hint of the unique index that spans groups. That now works for
a plain index. It still fails half way with 11000 if the index has a collation (as a caseless route code does), if the command has one, or if the index is multikey.
An unsharded collection succeeds in each case, in Waybill and in MongoDB.

Promise broken: such an index "behaves as in a collection that is not sharded, whether it is compound, partial, sparse or multikey".

Cause: crates/router/src/write/key_order.rs gets the index's order by asking for a sort, and gives up unless the group says that the index gives that sort.
It does not if the collations differ or the index is multikey, though the group scans it in its own order all the same. Wildcard indexes and `$near` fare alike.

With CONTROL=1 the indexes are plain, and the command has no collation."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _mongodb import mongodb

IS_CONTROL = os.environ.get("CONTROL") == "1"
CASELESS = {"collation": {"locale": "en", "strength": 2}}
CASES = {"collated index": (CASELESS, {}, False), "collated command": ({}, CASELESS, False), "multikey index": ({}, {}, True)}


def outcome(stops, of_index, of_command, is_multikey):
    stops.create_index([("stop", 1), ("route", 1)], unique=True, name="place", **of_index)
    route = ["a", "b"] if is_multikey else "a"
    stops.insert_many({"_id": it, "depot": it, "route": route, "stop": it} for it in range(30) if it != 3)
    try:
        return stops.update_many({"stop": {"$gt": 3}}, {"$inc": {"stop": -1}}, hint="place", **of_command).modified_count
    except OperationFailure as error:
        return f"error {error.code}"


def finding() -> tuple[bool, str]:
    with Cluster(groups=2, cache_mib=64) as cluster, mongodb(cluster) as (_, reference):
        client, wrong = cluster.client(), {}
        for number, (name, case) in enumerate(CASES.items()):
            db = client[f"freight{number}"]
            client.admin.command("shardCollection", db.sharded.full_name, key={"depot": "hashed"})
            collections = (db.sharded, db.whole, reference[db.name].whole)
            sharded, whole, expected = (outcome(it, *(({}, {}, False) if IS_CONTROL else case)) for it in collections)
            assert whole == expected == 26, (whole, expected)
            if sharded != expected:
                wrong[name] = sharded
    return bool(wrong), f"unsharded collections moved 26 stops each time, and the sharded one differed in: {wrong}"


run(finding)
