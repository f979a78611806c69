"""One collated `find` deposes a primary, if a document has a letter that is followed by a long run of accents.

The filter is an `$or` of a few hundred comparisons with short words. Each reads all 2 MB, and is charged for two bytes.
With CONTROL=1 the string is as long, but has plain letters.

Promises broken: P38 (large requests depose no primary), and P130.

Cause: `first_unlike_letter`, in crates/document/src/collation/icu.rs, takes a comparison to end at the first ASCII letters that differ.
But the collator looks ahead from that letter, and gathers and sorts all the combining marks that follow it."""
import os
import time

from pymongo.errors import OperationFailure

from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        notes = cluster.client(retryReads=False).freight.notes
        notes.insert_one({"text": "a" + ("bcde" if os.environ.get("CONTROL") == "1" else "\u0301\u0316") * 500_000})
        term, began = cluster.term("g0"), time.monotonic()
        try:
            answer = notes.find_one({"$or": [{"text": {"$gt": f"z{word}"}} for word in range(400)]}, collation={"locale": "en", "strength": 2})
        except OperationFailure as error:
            answer = f"error {error.code}"
        took, elections = time.monotonic() - began, cluster.term("g0") - term
        return answer == "error 900001" or elections > 0 and took > 1, f"the find gave {answer} after {took:.1f} s, with {elections} elections"


run(finding)
