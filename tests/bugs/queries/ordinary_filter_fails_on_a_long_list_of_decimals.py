"""One document of 4 MB makes a filter as plain as `{prices: {$lt: 0.5}}` fail on its whole collection. No fault is needed.

The document is a tariff with 150,000 decimal prices. Comparing them with a double, which is all that a JavaScript client's number can be,
passes the limit on work (146). So does `$pull` by such a condition. MongoDB 8.3 answers both.

Promise broken: P130 (docs/reference/limits.md), that ordinary filters and updates work on the largest documents, and that what is refused multiplies two large things.

Cause: each comparison of a decimal with a double pays for the double's exact digits (`charge_exact` in crates/document/src/value/decimal.rs),
though the filter has only the one double."""
import os

from bson import Decimal128
from pymongo.errors import OperationFailure

from _cluster import Cluster, run

BOUND = Decimal128("0.5") if os.environ.get("CONTROL") == "1" else 0.5


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        tariffs = cluster.client().freight.tariffs
        tariffs.insert_many([{"prices": [Decimal128("0.25")]}, {"prices": [Decimal128(f"{price}.99") for price in range(150_000)]}])
        try:
            count = tariffs.count_documents({"prices": {"$lt": BOUND}})
        except OperationFailure as error:
            assert error.code == 146, error
            return True, "the filter was refused as too much work (146)"
    return count != 1, f"the filter matched {count}"


run(finding)
