"""In a Spanish collection, 4,000 short records such as `{email: ...}`, `{phone: ...}` and `{url: ...}` cannot be sorted: `$sortArray` and `$push` with `$sort` fail with 146.

The document has 0.3 MB. Release 0.3.0 answers, and so does the build before 85cf386b. The same happens if only some records have their first field,
or if the first eight values of all are alike.

Promise broken: P78, that collations govern sorts as in MongoDB.

Cause: since 85cf386b, `sort_list` in crates/document/src/collation/lists.rs keys a record by its first eight values, without their names. A comparison puts the
name before the value, so the keys leave such a list far from sorted, and the comparisons that follow cost more than the budget. A short record had been keyed whole.

With CONTROL=1 every record has the same name."""
import hashlib
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

COUNT = 4000
NAMES = ["email"] if os.environ.get("CONTROL") == "1" else ["email", "phone", "url"]


def contact(number):
    return {NAMES[number % len(NAMES)]: hashlib.sha256(str(number).encode()).hexdigest()}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, cluster.client() as client:
        lists, failures = client.shop.create_collection("lists", collation={"locale": "es"}), {}
        lists.insert_one({"_id": 1, "contacts": [contact(number) for number in range(COUNT)]})
        requests = {
            "$sortArray": lambda: list(lists.aggregate([{"$project": {"contacts": {"$sortArray": {"input": "$contacts", "sortBy": 1}}}}])),
            "$push": lambda: lists.update_one({"_id": 1}, {"$push": {"contacts": {"$each": [contact(COUNT)], "$sort": 1}}}),
        }
        for name, request in requests.items():
            try:
                request()
            except OperationFailure as error:
                failures[name] = error.code
    return bool(failures), f"sorting {COUNT} records failed in {failures or 'no request'}"


run(finding)
