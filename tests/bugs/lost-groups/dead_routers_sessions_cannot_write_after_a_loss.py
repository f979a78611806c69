"""After a router has been killed and a group lost, a client's next write fails, even in a group that is well.

The router had reserved the session's next 1,024 numbers, and nobody is left who knows which it used. The router
closes the connection once, so that the driver discards the session and the writes after that one succeed.

Cause: crates/router/src/commit/loss_watermarks.rs, `is_old`.
"""

import contextlib
import shutil

import pymongo

from _cluster import Cluster, run
from _members import ByHand, command_of, flag, kill, require
from _outages import one_warehouse_each, through


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        operator, pallets = through(cluster, 1, timeoutMS=60_000), through(cluster, 0, timeoutMS=60_000).freight.pallets
        one_warehouse_each(operator, "freight.pallets", groups=2)
        (host,) = (shard["host"] for shard in operator.admin.command("listShards")["shards"] if shard["_id"] == "g1")
        for _ in range(10):
            pallets.insert_one({"warehouse": 0})

        router, nodes = cluster.routers()[0], cluster.nodes("g1")
        lost = [command_of(node) for node in nodes]
        kill(cluster, router, *nodes)
        cluster.cli("start", router["name"])
        for command in lost:
            shutil.rmtree(flag(command, "--data-dir"))
        started = [stack.enter_context(ByHand(command + ["--new-group"])) for command in lost]
        require(lambda: all(node.is_ready() for node in started), "the group to form again")
        operator.admin.command("addShard", host, acceptDataLoss=True)
        require(lambda: pallets.database.client.topology_description.has_writable_server(), "the driver to find its router")

        failed = 0
        while failed < 2000:
            try:
                pallets.insert_one({"warehouse": 0})
                break
            except pymongo.errors.OperationFailure as error:
                assert "before a group was lost" in str(error), error
                failed += 1
        assert failed <= 1, "the driver kept the session"
        return failed > 0, f"{failed} new writes in a row had an unknown outcome"


run(finding)
