"""In a Spanish collection, an array of 4,000 short records such as `{kind: "reseña", text: ...}` cannot be sorted: `$sortArray` and `$push` with `$sort` fail with 146.

The document has 0.5 MB, and each record about 130 bytes. All begin with the same field and value. Release 0.3.0 answers, and so does the build before 9ddac493.

Promise broken: P78, that collations govern sorts as in MongoDB. It is arrays_of_four_thousand_ids_fail_under_a_spanish_collation again, with records.

Cause: since 9ddac493, `sort_list` in crates/document/src/collation/lists.rs keys a record of over 96 bytes by its first value alone. If that does not tell them apart,
they are sorted by comparisons, which cost more than the budget. Records that are equal under the collation also change places now, if their sizes lie on both sides of 96.

With CONTROL=1 the text comes first."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

COUNT = 4000


def review(number):
    text = f"{number * 7919 % COUNT} " + "chalupa llena " * 7
    return {"text": text, "kind": "reseña"} if os.environ.get("CONTROL") == "1" else {"kind": "reseña", "text": text}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, cluster.client() as client:
        boats, failures = client.shop.create_collection("boats", collation={"locale": "es"}), {}
        boats.insert_one({"_id": 1, "reviews": [review(number) for number in range(COUNT)]})
        requests = {
            "$sortArray": lambda: list(boats.aggregate([{"$project": {"reviews": {"$sortArray": {"input": "$reviews", "sortBy": 1}}}}])),
            "$push": lambda: boats.update_one({"_id": 1}, {"$push": {"reviews": {"$each": [review(1)], "$sort": 1}}}),
        }
        for name, request in requests.items():
            try:
                request()
            except OperationFailure as error:
                failures[name] = error.code
    return bool(failures), f"sorting {COUNT} records failed in {failures or 'no request'}"


run(finding)
