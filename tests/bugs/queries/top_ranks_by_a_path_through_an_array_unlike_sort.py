"""`$top`, `$bottom` and their `N` forms pick another document than MongoDB does, if `sortBy` has a path through an array. No fault is needed.

Three shipments have `lines`, and one line has no `kg`. In MongoDB 8.3, a leading `$group` with `$topN` by `lines.kg` ranks them as `$sort` does there and here:
the line without a weight counts as null, and comes first. Here `$topN` passes over that line, and ranks its shipment last.
By two fields of one array, `lines.kg` and `lines.price`, it fails with "parallel arrays" (2), though there is only one array. MongoDB answers.
(MongoDB's older engine, which runs a `$group` inside `$facet`, does as Waybill does.)

Promise broken: P84 (docs/reference/query-language.md), that pipelines give MongoDB's results. No difference is listed.

Cause: `Sort::key_of_expressions` in crates/document/src/sort.rs reads each path as an expression would, and not as `Sort::key` does."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

IS_CONTROL = os.environ.get("CONTROL") == "1"
SHIPMENTS = [
    {"_id": 1, "lines": [{"kg": 1, "price": 9}, {"kg": 2, "price": 0}]},
    {"_id": 2, "lines": [{"kg": 1, "price": 5}]},
    {"_id": 3, "lines": [{"price": 1}, {"kg": 7, "price": 1}]},
]
MONGODBS = [[3, 1, 2], [3, 2, 1]]


def ranked(shipments, order):
    try:
        return next(shipments.aggregate([{"$group": {"_id": None, "ids": {"$topN": {"n": 3, "sortBy": order, "output": "$_id"}}}}]))["ids"]
    except OperationFailure as error:
        return f"error {error.code}"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        shipments = cluster.client().freight.shipments
        # The control has only each first line, and no array.
        shipments.insert_many({**it, "lines": it["lines"][0]} if IS_CONTROL else it for it in SHIPMENTS)
        got = [ranked(shipments, order) for order in ({"lines.kg": 1, "_id": 1}, {"lines.kg": 1, "lines.price": 1})]
    return got != MONGODBS, f"$topN gave {got}, and MongoDB gives {MONGODBS}"


run(finding)
