"""A router's range move stalls just after its handover, while the rest of that router runs on. Another router finishes the move, and moves
the collection back. The group that had it in between then loses all its disks, is formed again, and has its loss accepted. When the
stalled move goes on, it tells that group that it owns the collection. An insert by a route of that time is acknowledged there, and lost.

The stall is staged with a hold point. A router that is paused as a whole all but always begins to send the definition before it learns of the
successor, and then holds it back. The insert must come before the balancer's next round, which brings the group up to date.

Cause: a successor cannot tell a stale definition, and a router holds back only those that it had begun to send before it learnt of the
successor (`note_listing` in crates/router/src/runtime/links.rs). Nothing records when the entry behind a definition was read."""
import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo

from _cluster import Cluster, run
from _late_messages import SlowRouter
from _members import ByHand, command_of, flag, kill, require
from _outages import through

PALLETS, HOLD = "freight.pallets", "holdMoveHandedOver"


def finding():
    with Cluster(groups=2, cache_mib=128, test_commands="true") as cluster, contextlib.ExitStack() as stack:
        first, second = (through(cluster, router, timeoutMS=60_000) for router in (0, 1))
        third = stack.enter_context(SlowRouter(cluster)).client
        first.admin.command("balancerStop")
        first.freight.pallets.insert_many({"_id": n} for n in range(10))
        (home,) = first.freight.command("locate", "pallets", keys=[{}])["groups"]
        lost = "g1" if home == "g0" else "g0"
        (host,) = (shard["host"] for shard in first.admin.command("listShards")["shards"] if shard["_id"] == lost)

        second.admin.command("configureFailPoint", HOLD, mode="alwaysOn", data={"namespace": PALLETS})
        moving = stack.enter_context(ThreadPoolExecutor()).submit(second.admin.command, "moveCollection", PALLETS, toShard=lost)
        require(lambda: second.admin.command("serverStatus")["parked"][HOLD], "the move to be held")
        # One router finishes the move, and another then caches its route.
        for client in (first, third):
            client.freight.pallets.count_documents({})
        first.admin.command("moveCollection", PALLETS, toShard=home)

        nodes = cluster.nodes(lost)
        commands = [command_of(node) for node in nodes]
        kill(cluster, *nodes)
        for command in commands:
            shutil.rmtree(flag(command, "--data-dir"))
        nodes = [stack.enter_context(ByHand(command + ["--new-group"])) for command in commands]
        require(lambda: all(node.is_ready() for node in nodes), "the group to form again")
        for client in (first, second, third):
            client.admin.command("addShard", host, acceptDataLoss=True)
        time.sleep(2)

        second.admin.command("configureFailPoint", HOLD, mode="off")
        moving.exception()
        try:
            third.freight.pallets.insert_one({"_id": 10})
        except pymongo.errors.PyMongoError as error:
            return False, f"the insert failed: {error}"
        counts = [client.freight.pallets.count_documents({}) for client in (first, third)]
        return counts != [11, 11], f"after 11 acknowledged inserts, two routers find {counts}"


run(finding)
