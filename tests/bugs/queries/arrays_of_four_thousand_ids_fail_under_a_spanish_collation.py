"""Under a Spanish collation, pipelines and updates on arrays of a few thousand IDs fail with error 146. They work in 0.3.0.

One manifest has 4,000 parcels, each with a UUID as text. `$sortArray`, `$maxN`, and a `$filter` or `$indexOfArray` that looks items up in a second array are all refused
for their work. A join of two arrays fails at 2,000, and `$push` with `$sort` at 16,000. It is so in any locale but the ten in `UNTAILORED`.

Promise broken: P130, "ordinary [queries] work on the largest documents", and docs/reference/query-language.md, by which such loops "work on arrays of tens of thousands of documents".
CHANGELOG.md names no such break. It is `list_of_four_thousand_ids_fails_in_a_spanish_collection` again, in the places that 83052937 did not reach.

Cause: `charge_comparison` in crates/document/src/collation/price.rs prices each comparison as if both texts were read whole, at ten times 0.3.0's price, and `PASSES` spares
only four readings of the document. A sort or a search by halves reads each text about 2 log n times. Only filters' lists and some others are first put in order by their keys.

CONTROL=1 uses the locale `en`."""
import os
import random
import uuid

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

LOCALE = "en" if os.environ.get("CONTROL") == "1" else "es"
EXPRESSIONS = {
    "$sortArray": {"$sortArray": {"input": "$parcels", "sortBy": {"id": 1}}},
    "$maxN": {"$maxN": {"input": "$loaded", "n": 2000}},
    "$filter with $in": {"$filter": {"input": "$loaded", "cond": {"$in": ["$$this", "$scanned"]}}},
    "$indexOfArray": {"$map": {"input": "$scanned", "in": {"$indexOfArray": ["$loaded", "$$this"]}}},
}


def finding():
    draw = random.Random(1)
    ids = [str(uuid.UUID(int=draw.getrandbits(128))) for _ in range(16_000)]
    with Cluster(groups=1, cache_mib=64) as cluster:
        manifests = cluster.client().freight.create_collection("manifests", collation={"locale": LOCALE})
        manifests.insert_one({"_id": 1, "parcels": [{"id": it} for it in ids[:4000]], "loaded": ids[:4000], "scanned": ids[2000:6000]})
        manifests.insert_one({"_id": 2, "loaded": ids})
        project = lambda expression: lambda: list(manifests.aggregate([{"$match": {"_id": 1}}, {"$project": {"result": expression}}]))
        requests = {name: project(expression) for name, expression in EXPRESSIONS.items()}
        requests["$push with $sort"] = lambda: manifests.update_one({"_id": 2}, {"$push": {"loaded": {"$each": ["new"], "$sort": 1}}})
        refused = []
        for name, request in requests.items():
            try:
                request()
            except OperationFailure as error:
                assert error.code == 146, error
                refused.append(name)
    return bool(refused), f"{len(refused)} of {len(requests)} requests were refused for their work: {refused}"


run(finding)
