"""`distinct` takes a name such as `01` for a position in an array, and gives values that are at no such path. No fault is needed.

Each document has `years`, a list of tables by month: `{"01": 5, "02": 6}`. `distinct("years.01")` gives the whole second table.
MongoDB 8.3 does not read `01` as a position, and gives nothing.

Promise broken: P84 and P85 (docs/reference/query-language.md), that queries give MongoDB's results.

Cause: `Distinct::gather` in crates/router/src/read/commands.rs uses `str::parse`, which takes `01` and `+1` for 1."""
import os

from _cluster import Cluster, run

JANUARY = "jan" if os.environ.get("CONTROL") == "1" else "01"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        totals = cluster.client().freight.totals
        totals.insert_one({"years": [{JANUARY: 5, "02": 6}, {JANUARY: 7, "02": 8}]})
        got = totals.distinct(f"years.{JANUARY}")
    return got not in ([], [5, 7]), f"distinct of years.{JANUARY} gave {got}"


run(finding)
