"""A transaction writes to two groups, and its client is told that it has committed. Before the first group has stored that decision, its nodes
and the router are killed, and the second group loses all its disks. That one is formed again, and has its loss accepted. The transaction is then
aborted in the first group too, which lost nothing.

Cause: the votes are the only record of the decision. The successor has none of its predecessor's, so it refuses the transaction when it is
polled (`poll` in crates/shard/src/commit.rs), as any group does that has not voted."""
import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run
from _members import ByHand, command_of, flag, kill, require
from _outages import one_warehouse_each, through

PALLETS, HOLD = "freight.pallets", "holdAfterVotes"


def finding():
    with Cluster(groups=2, cache_mib=128, test_commands="true") as cluster, contextlib.ExitStack() as stack:
        routers = [through(cluster, router, timeoutMS=60_000) for router in range(len(cluster.routers()))]
        first, second = routers[:2]
        one_warehouse_each(first, PALLETS, groups=2)
        (host,) = (shard["host"] for shard in first.admin.command("listShards")["shards"] if shard["_id"] == "g1")
        nodes = {group: cluster.nodes(group) for group in ("g0", "g1")}
        kept, lost = ([command_of(node) for node in nodes[group]] for group in ("g0", "g1"))

        for client in routers:
            client.admin.command("configureFailPoint", "holdBeforeSettle", mode="alwaysOn")
        first.admin.command("configureFailPoint", HOLD, mode="alwaysOn", data={"namespace": PALLETS})
        session = first.start_session()
        session.start_transaction()
        first.freight.pallets.insert_many([{"warehouse": 0}, {"warehouse": 1}], session=session)
        committing = stack.enter_context(ThreadPoolExecutor()).submit(session.commit_transaction)
        require(lambda: first.admin.command("serverStatus")["parked"][HOLD], "the commit to be held")
        kill(cluster, *nodes["g0"])
        first.admin.command("configureFailPoint", HOLD, mode="off")
        committing.result()

        kill(cluster, cluster.routers()[0], *nodes["g1"])
        for command in lost:
            shutil.rmtree(flag(command, "--data-dir"))
        started = [stack.enter_context(ByHand(it)) for it in kept + [command + ["--new-group"] for command in lost]]
        require(lambda: all(node.is_ready() for node in started), "the groups to serve again")
        second.admin.command("addShard", host, acceptDataLoss=True)
        second.admin.command("configureFailPoint", "holdBeforeSettle", mode="off")
        left = second.freight.pallets.count_documents({"warehouse": 0})
        return left != 1, f"the group that kept its disks has {left} of the 1 document that it was acknowledged to have"


run(finding)
