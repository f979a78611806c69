"""A `$lookup` is refused if its pipeline uses one of its `let` variables in a nested `$documents`, or as a window's `n`. No fault is needed.

The first adds an order's own extra lines to the joined ones: `{$unionWith: {pipeline: [{$documents: "$$extras"}]}}`. It fails with 5858203, and the second with 5787902.
MongoDB 8.3 answers both. So does Waybill, if the variable is the command's.

Promise broken: P84 and P86 (docs/reference/query-language.md), that pipelines give MongoDB's results, and that whatever is missing gets error 238.

Cause: `Lookup::parse` in crates/document/src/pipeline/lookup.rs checks the pipeline before any document comes, with `"$_id"` in place of each variable
(`write_reference` in variables.rs). Those stages evaluate that as they are parsed."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

IS_CONTROL = os.environ.get("CONTROL") == "1"
UNSUPPORTED = 238
ORDER = {"extras": [{"_id": 9}], "count": 1}
CASES = [
    ({"$unionWith": {"pipeline": [{"$documents": "$$extras"}]}}, [{"_id": 1}, {"_id": 9}]),
    ({"$setWindowFields": {"sortBy": {"_id": 1}, "output": {"first": {"$firstN": {"input": "$_id", "n": "$$count"}}}}}, [{"_id": 1, "first": [1]}]),
]


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        db, wrong = cluster.client().freight, []
        db.orders.insert_one(dict(ORDER))
        db.lines.insert_one({"_id": 1})
        own, commands = ({}, ORDER) if IS_CONTROL else ({name: f"${name}" for name in ORDER}, {})
        for stage, expected in CASES:
            try:
                got = next(db.orders.aggregate([{"$lookup": {"from": "lines", "let": own, "pipeline": [stage], "as": "lines"}}], let=commands))["lines"]
            except OperationFailure as error:
                got = error.code
            if got not in (expected, UNSUPPORTED):
                wrong.append((*stage, got))
    return bool(wrong), f"joins that did not give MongoDB's answer: {wrong}"


run(finding)
