"""A `$merge` that runs across an accepted loss still succeeds with only a part, if its first results were moved to the group that is lost.

A slow pipeline has merged the first 1,000 of its 2,000 results into g0. Their range moves to g1, which loses its disks. The loss is accepted, the other 1,000 are written to its
empty successor, and the command is acknowledged. In the control the range is in g1 from the start, and the command fails with `OutcomeUnknown`.

Promise broken: docs/reference/guarantees.md, that a `$merge` whose writes go with a lost group while it runs fails; P1.

Cause: `WrittenGroups` in crates/router/src/operation/written.rs lists the groups that writes were sent to, and not those that have come to own them."""
import contextlib

from _cluster import Cluster, require, run
from _fates import IS_CONTROL
from _late_messages import Background
from _losses import lose
from _outages import through

RESULTS, DAYS = 2000, 12_000
PIPELINE = [
    {"$documents": [{"day": day} for day in range(DAYS)]},
    {"$set": {"line": {"$range": [0, 1000]}}},
    {"$unwind": "$line"},
    {"$match": {"$expr": {"$in": [{"$add": ["$day", {"$multiply": ["$line", 0]}]}, [0, DAYS - 1]]}}},
    {"$merge": "report"},
]


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = through(cluster, 0)
        freight = client.freight
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "freight.report", key={"_id": 1})
        client.admin.command("moveChunk", "freight.report", find={"_id": 0}, to="g1" if IS_CONTROL else "g0")
        merge = Background(lambda: list(freight.aggregate(PIPELINE)))
        require(lambda: freight.report.count_documents({}) == RESULTS // 2, "the first results")
        client.admin.command("moveChunk", "freight.report", find={"_id": 0}, to="g1")
        lose(cluster, client, "g1", stack)
        assert merge.is_alive(), "the $merge ended too soon"
        has_failed, count = isinstance(merge.outcome(120), Exception), freight.report.count_documents({})
        return not has_failed and count != RESULTS, f"the $merge {'failed' if has_failed else 'succeeded'}, and its target has {count} of {RESULTS} results"


run(finding)
