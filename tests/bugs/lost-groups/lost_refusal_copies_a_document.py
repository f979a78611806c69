"""A transaction gives a document a shard key in another group, and that group prepares it. Its router dies, so the document's own group aborts it.
Another write then takes the document to a third group, and is acknowledged. Before the prepared group has heard of the abort, the document's first
group loses all its disks. Once that loss is accepted the transaction commits, so the document is in two groups that lost nothing.

Cause: the groups that are left cannot tell a lost refusal from a lost prepare, and commit in case it was acknowledged
(`decision_of` in crates/router/src/transaction/bereft.rs). Only a move told them otherwise."""
import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run
from _members import ByHand, command_of, flag, kill, require
from _outages import one_warehouse_each, through

PALLETS, HOLD = "freight.pallets", "holdAfterFirstPrepare"
PALLET = {"_id": "pallet", "warehouse": 1}


def finding():
    with Cluster(groups=3, cache_mib=128, test_commands="true") as cluster, contextlib.ExitStack() as stack:
        routers = [through(cluster, router, timeoutMS=60_000) for router in range(len(cluster.routers()))]
        first, second = through(cluster, serverSelectionTimeoutMS=1000), routers[1]
        one_warehouse_each(second, PALLETS)
        second.freight.pallets.insert_one(PALLET)
        (host,) = (shard["host"] for shard in second.admin.command("listShards")["shards"] if shard["_id"] == "g1")
        nodes = cluster.nodes("g1")
        lost = [command_of(node) for node in nodes]

        for client in routers:
            client.admin.command("configureFailPoint", "holdBeforeSettle", mode="alwaysOn")
        first.admin.command("configureFailPoint", HOLD, mode="alwaysOn", data={"namespace": PALLETS})
        session = first.start_session()
        session.start_transaction()
        first.freight.pallets.insert_one({"warehouse": 0}, session=session)
        first.freight.pallets.update_one(PALLET, {"$set": {"warehouse": 0}}, session=session)
        stack.enter_context(ThreadPoolExecutor()).submit(session.commit_transaction)
        try:
            require(lambda: first.admin.command("serverStatus")["parked"][HOLD], "the commit to be held")
        finally:
            kill(cluster, cluster.routers()[0])
        second.freight.pallets.update_one(PALLET, {"$set": {"warehouse": 2}})
        kill(cluster, *nodes)

        for command in lost:
            shutil.rmtree(flag(command, "--data-dir"))
        started = [stack.enter_context(ByHand(command + ["--new-group"])) for command in lost]
        require(lambda: all(node.is_ready() for node in started), "the group to serve again")
        second.admin.command("addShard", host, acceptDataLoss=True)
        second.admin.command("configureFailPoint", "holdBeforeSettle", mode="off")
        found = sorted(pallet["warehouse"] for pallet in second.freight.pallets.find({"_id": PALLET["_id"]}))
        return found != [2], f"the pallet was last sent to warehouse 2, and is in {found}"


run(finding)
