"""Under a collation, `distinct` is refused as over 16 MB though its answer has 12. No fault is needed.

The values are 12,000 texts of accented letters. MongoDB 8.3 gives them all, and so does Waybill with no collation. With `en` it fails with 17217.

Promise broken: P84 and P128 (docs/reference/limits.md), that queries give MongoDB's results, and that input within the limits works.

Cause: `Distinct::add` in crates/router/src/read/commands.rs counts the bytes of each value's collation key, and not those of the value."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

COLLATION = None if os.environ.get("CONTROL") == "1" else {"locale": "en"}
COUNT = 12_000


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        notes = cluster.client().freight.notes
        notes.insert_many({"text": f"{id:09}" + "é" * 500} for id in range(COUNT))
        try:
            count = len(notes.distinct("text", collation=COLLATION))
        except OperationFailure as error:
            assert error.code == 17217, error
            return True, "an answer of 12 MB was refused as over 16"
    return count != COUNT, f"distinct gave {count} values"


run(finding)
