"""A text search in a `$unionWith` loses its scores if that union follows `$documents` within another. MongoDB 8.3 gives them.

Promise broken: P79, and docs/develop/special-indexes.md: "A document keeps its score through `$redact` and `$unionWith`".

Cause: `Pipeline::on_collection` in crates/document/src/pipeline/mod.rs takes the `kept` measures off the stages, and then returns for given
documents without passing them on. With CONTROL=1 the first stage is a `$match` of a collection."""
import os

from _cluster import Cluster, run

FIRST = {"coll": "claims", "pipeline": [{"$match": {"_id": 0}}]} if os.environ.get("CONTROL") == "1" else {"pipeline": [{"$documents": []}]}


def search(word):
    return {"$match": {"$text": {"$search": word}}}


def finding():
    with Cluster(groups=1) as cluster:
        claims = cluster.client().freight.claims
        claims.insert_many([{"_id": 1, "body": "crate"}, {"_id": 2, "body": "box"}])
        claims.create_index([("body", "text")])
        inner = {"$unionWith": {"coll": "claims", "pipeline": [search("box")]}}
        outer = {"$unionWith": {**FIRST, "pipeline": [*FIRST["pipeline"], inner]}}
        found = list(claims.aggregate([search("crate"), outer, {"$project": {"score": {"$meta": "textScore"}}}]))
        return [it.get("score") for it in found] != [1.1, 1.1], f"it gave {found}"


run(finding)
