"""In a Spanish collection, a list of 6,000 IDs cannot be applied to a document of 300 kB whose array holds 6,000: `$addToSet`, `$pullAll` and `$in` get error 146.

There is no fault. One such document fails every `find` with that list which has to look at it. This is list_of_four_thousand_ids_fails_in_a_spanish_collection.py
one step later: the list is now sorted within the budget, but cannot be searched.

Promises: P130, that ordinary queries work on the largest documents, and P84.

Cause: each item of the array is sought in the list by about 13 comparisons, each charged for both whole texts at the price of contractions. `sparing`
(crates/document/src/collation/price.rs) covers four passes over the document, which is two comparisons an item. 7bd8288d mended the same search only for a partial index's list.

With CONTROL=1 the collation is `en`. Release 0.3.0 takes 8,000 IDs in each, and this build 3,000 to 4,000.
"""
import random
import uuid

from _cluster import Cluster, run
from _streams import IS_CONTROL, outcome


def finding():
    draws = random.Random(1)
    stored, listed = ([str(uuid.UUID(int=draws.getrandbits(128))) for _ in range(6000)] for _ in range(2))
    with Cluster(groups=1, cache_mib=64) as cluster:
        depots = cluster.client().shop.create_collection("depots", collation={"locale": "en" if IS_CONTROL else "es"})
        depots.insert_one({"_id": 1, "pallets": stored})
        uses = {
            "$in": lambda: depots.find_one({"pallets": {"$in": listed}}),
            "$pullAll": lambda: depots.update_one({"_id": 1}, {"$pullAll": {"pallets": listed}}),
            "$addToSet": lambda: depots.update_one({"_id": 1}, {"$addToSet": {"pallets": {"$each": listed}}}),
        }
        failed = [f"{name} ({error.code})" for name, use in uses.items() if isinstance(error := outcome(use), Exception)]
        return bool(failed), f"refused: {', '.join(failed) or 'nothing'}"


run(finding)
