"""In a Spanish collection, a document of 200 kB whose array holds 4,000 IDs cannot have that array sorted: `$push` with `$sort`, and `$sortArray`, get error 146.

So an application that keeps such an array in order can add nothing more to it after the upgrade. There is no fault. This is
list_of_four_thousand_ids_fails_in_a_spanish_collection.py in two sorts that its fix left out.

Promises: P130, that ordinary queries work on the largest documents, and P84.

Cause: each comparison is charged for both whole texts at the price of contractions, and the allowance covers only four passes over the document.
83052937 sorts lists by their keys (crates/document/src/collation/lists.rs), but these two still sort by comparisons.

With CONTROL=1 the collation is `en`. Release 0.3.0 takes 16,000 IDs in both.
"""
import random
import uuid

from _cluster import Cluster, run
from _streams import IS_CONTROL, outcome


def finding():
    draws = random.Random(1)
    ids = [str(uuid.UUID(int=draws.getrandbits(128))) for _ in range(4000)]
    with Cluster(groups=1, cache_mib=64) as cluster:
        depots = cluster.client().shop.create_collection("depots", collation={"locale": "en" if IS_CONTROL else "es"})
        depots.insert_one({"_id": 1, "pallets": ids[1:]})
        uses = {
            "$sortArray": lambda: list(depots.aggregate([{"$set": {"pallets": {"$sortArray": {"input": "$pallets", "sortBy": 1}}}}])),
            "$push with $sort": lambda: depots.update_one({"_id": 1}, {"$push": {"pallets": {"$each": ids[:1], "$sort": 1}}}),
        }
        failed = [f"{name} ({error.code})" for name, use in uses.items() if isinstance(error := outcome(use), Exception)]
        return bool(failed), f"refused: {', '.join(failed) or 'nothing'}"


run(finding)
