"""`$collStats` or `$indexStats` at the start of a `$unionWith` or `$lookup` is refused as malformed. No fault is needed.

That is the usual way to get several collections' sizes, or their unused indexes, in one query. MongoDB 8.3 answers it.
Here it gets error 40602, and not 238, so it is neither logged nor counted as a missing feature.

Promise broken: P84 and P86 (docs/reference/compatibility.md), that pipelines work as in MongoDB, and that whatever is missing is refused by name.

Cause: `unknown` in crates/document/src/pipeline/stages.rs allows these stages only at the start of the outermost pipeline."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

IS_CONTROL = os.environ.get("CONTROL") == "1"
UNSUPPORTED = 238


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        db, mistakes = cluster.client().freight, {}
        db.pallets.insert_one({})
        db.trucks.insert_one({})
        for name, operand in (("$collStats", {"count": {}}), ("$indexStats", {})):
            union = {"$unionWith": {"coll": "trucks", "pipeline": [] if IS_CONTROL else [{name: operand}]}}
            try:
                assert len(list(db.pallets.aggregate([{name: operand}, union]))) == 2
            except OperationFailure as error:
                if error.code != UNSUPPORTED:
                    mistakes[name] = error.code
    return bool(mistakes), f"lawful unions that were called mistakes: {mistakes}"


run(finding)
