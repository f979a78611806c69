"""A transaction writes to two groups, and the first prepares it. Its range in the second then moves to a third, which aborts it there. Before the
first has heard of that, the router dies and the second group loses all its disks. Once that loss is accepted the transaction commits in the first group,
without its write to the range that moved, though both ranges are in groups that lost nothing. Its client was never told an outcome.

Cause: the groups that are left cannot tell a lost refusal from a lost prepare, and commit in case it was acknowledged
(`decision_of` in crates/router/src/transaction/bereft.rs)."""
import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run
from _members import ByHand, command_of, flag, kill, require
from _outages import one_warehouse_each, through

PALLETS, HOLD = "freight.pallets", "holdAfterFirstPrepare"


def finding():
    with Cluster(groups=3, cache_mib=128, test_commands="true") as cluster, contextlib.ExitStack() as stack:
        routers = [through(cluster, router, timeoutMS=60_000) for router in range(len(cluster.routers()))]
        first, second = through(cluster, serverSelectionTimeoutMS=1000), routers[1]
        one_warehouse_each(second, PALLETS)
        (host,) = (shard["host"] for shard in second.admin.command("listShards")["shards"] if shard["_id"] == "g1")
        nodes = cluster.nodes("g1")
        lost = [command_of(node) for node in nodes]

        for client in routers:
            client.admin.command("configureFailPoint", "holdBeforeSettle", mode="alwaysOn")
        first.admin.command("configureFailPoint", HOLD, mode="alwaysOn", data={"namespace": PALLETS})
        session = first.start_session()
        session.start_transaction()
        for warehouse in (0, 1):
            first.freight.pallets.insert_one({"warehouse": warehouse}, session=session)
        stack.enter_context(ThreadPoolExecutor()).submit(session.commit_transaction)
        try:
            require(lambda: first.admin.command("serverStatus")["parked"][HOLD], "the commit to be held")
            second.admin.command("moveChunk", PALLETS, find={"warehouse": 1}, to="g2")
        finally:
            kill(cluster, *nodes, cluster.routers()[0])

        for command in lost:
            shutil.rmtree(flag(command, "--data-dir"))
        started = [stack.enter_context(ByHand(command + ["--new-group"])) for command in lost]
        require(lambda: all(node.is_ready() for node in started), "the group to serve again")
        second.admin.command("addShard", host, acceptDataLoss=True)
        second.admin.command("configureFailPoint", "holdBeforeSettle", mode="off")
        found = second.freight.pallets.count_documents({})
        return found == 1, f"the groups that kept their disks have {found} of the transaction's 2 documents"


run(finding)
