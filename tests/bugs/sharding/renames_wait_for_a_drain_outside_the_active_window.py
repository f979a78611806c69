"""A group is being removed, and the balancer's `activeWindow` is closed. A collection there can soon not be renamed until the window opens.

Promise broken: the window only says when the balancer may begin moves and splits (docs/operate/reshaping.md).

Cause: `drain_of` (crates/router/src/ddl/rename.rs) made renames give way to a drain unless the balancer was stopped, though no move could begin.

With CONTROL=1 the balancer is stopped instead.
"""
import os
import time

from pymongo.errors import OperationFailure

from _cluster import Cluster, run


def finding() -> tuple[bool, str]:
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        if os.environ.get("CONTROL") == "1":
            client.admin.command("balancerStop")
        else:
            start, stop = (time.strftime("%H:%M", time.gmtime(time.time() + 3600 * hours)) for hours in (2, 3))
            client.config.settings.update_one({"_id": "balancer"}, {"$set": {"activeWindow": {"start": start, "stop": stop}}})
        client.admin.command("shardCollection", "freight.day0", key={"_id": "hashed"})
        client.freight.day0.insert_many({"_id": number} for number in range(100))
        client.admin.command("removeShard", "g1")
        for day in range(12):
            try:
                client.freight[f"day{day}"].rename(f"day{day + 1}")
            except OperationFailure as error:
                return True, f"rename {day + 1} fails with {error.code}: {error.details['errmsg']}"
        return False, "12 renames succeeded"


run(finding)
