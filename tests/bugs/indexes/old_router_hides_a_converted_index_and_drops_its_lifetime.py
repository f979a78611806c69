"""During a rolling upgrade, or after going back, repeating an interrupted conversion hides the index and takes away its lifetime.

A router of this build dies while it makes a TTL index unique. The command is repeated through a router of release 0.3.0, and succeeds. `at_1` is then hidden, so
queries scan and hints fail, and it has no `expireAfterSeconds`, so nothing expires any more. In the control both routers have the old release.

Promises broken: P122, P76 and P22.

Cause: the trial (crates/catalog/src/conversion.rs) is stored as `NAME.conversion`, hidden and with no lifetime. Release 0.3.0 takes it for its own copy, swaps the names, and drops the original.
No build runs beside 0.3.0 any more, so the old release here is the last, which WAYBILL_LAST names."""
import os
import signal

from _cluster import require, run
from _outages import through
from _plans import HOUR, IS_CONTROL, converting, indexes, with_ttl_index
from _upgrades import last_cluster


def finding():
    with last_cluster(groups=1, cache_mib=64) as cluster:
        if not IS_CONTROL:
            cluster.cli("restart", "router-0")
        with_ttl_index(cluster)
        router, scans = cluster.routers()[0]["pid"], through(cluster, 1).freight.scans
        with converting(through(cluster, 0).freight.scans, "at_1"):
            os.kill(router, signal.SIGKILL)
        require(lambda: any(index.get("unique") for index in indexes(scans).values()), "the other router to finish the build")
        scans.database.command("collMod", scans.name, index={"name": "at_1", "unique": True})
        hidden, lifetime = map(indexes(scans)["at_1"].get, ("hidden", "expireAfterSeconds"))
        return bool(hidden) or lifetime != HOUR, f"after the conversion at_1 has hidden: {hidden} and expireAfterSeconds: {lifetime}"


run(finding)
