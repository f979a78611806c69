"""In a collection whose collation is `es`, a `find` for 4,000 IDs with `$in` fails with error 146, though the collection has one small document.

The IDs are UUIDs as text, 170 KB in all. 2,000 work, and 3,000 do not. Release 0.3.0 answers for 15,000 in under 0.1 s, and so does this build under `en`.
It is plain_filter_fails_beside_two_megabytes_of_spanish_text.py with the text in the query.

Promises broken: P78, P84 and P130.

Cause, by reading: parsing sorts the list, and since b9eef011 those comparisons are charged at the price of contractions, with no allowance. `sparing`
(crates/document/src/collation/price.rs) gives one only for work on a document.

With CONTROL=1 the collation is `en`.
"""
import os
import random
import uuid

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

LOCALE = "en" if os.environ.get("CONTROL") == "1" else "es"


def finding():
    draws = random.Random(1)
    ids = [str(uuid.UUID(int=draws.getrandbits(128))) for _ in range(4000)]
    with Cluster(groups=1, cache_mib=64) as cluster:
        orders = cluster.client().shop.create_collection("orders", collation={"locale": LOCALE})
        orders.insert_one({"_id": ids[0]})
        try:
            found = list(orders.find({"_id": {"$in": ids}}))
        except OperationFailure as error:
            return True, f"a find for {len(ids)} IDs got error {error.code}: {error.details['errmsg'][:100]}"
        return len(found) != 1, f"a find for {len(ids)} IDs gave {len(found)} of 1"


run(finding)
