"""`$maxN` and `$sortArray` on records that a leading number puts in order now fail with 146 under a tailored collation, for texts that they never compare.

A Japanese collection has a product with 200 reviews, each `{stars, text}` with 100 characters of text: 60 KB in all. A pipeline gives, for each review, the best
three up to it. A second product has 1,000 reviews of 450 characters, and a pipeline gives its best, its worst, and the list in both orders.

Promises broken: P130, that ordinary queries work on the largest documents, and P84. 0.3.0 and the build before b97648d5 answer both.

Cause: `sort_list` (crates/document/src/collation/lists.rs) first makes a key of each whole item, which reads and charges all of its text. These operators
used to compare items, and a comparison ends at the first field that differs.

With CONTROL=1 the collection has no collation.
"""
import random

from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _streams import IS_CONTROL

SO_FAR = {"$slice": ["$reviews", {"$add": ["$$this", 1]}]}
RUNNING_BEST = {"$map": {"input": {"$range": [0, 200]}, "in": {"$first": {"$maxN": {"input": SO_FAR, "n": 3}}}}}
SUMMARY = [{name: {"input": "$reviews", "n": 3}} for name in ("$maxN", "$minN")]
SUMMARY += [{"$sortArray": {"input": "$reviews", "sortBy": order}} for order in (1, -1)]


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        products = cluster.client().shop.create_collection("products", collation={"locale": "simple" if IS_CONTROL else "ja"})
        draw, refused = random.Random(1), []
        for count, length, expression in ((200, 100, RUNNING_BEST), (1000, 450, SUMMARY)):
            reviews = [{"stars": draw.random(), "text": "".join(draw.choices("あいうえおかきくけこ漢字", k=length))} for _ in range(count)]
            products.insert_one({"_id": count, "reviews": reviews})
            try:
                list(products.aggregate([{"$match": {"_id": count}}, {"$project": {"best": expression}}]))
            except OperationFailure as error:
                refused.append(f"{count} reviews ({error.code})")
        return bool(refused), f"refused: {', '.join(refused) or 'nothing'}"


run(finding)
