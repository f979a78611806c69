"""A retry applies twice, as in retry_under_a_reused_name_applies_twice_after_a_loss.py, through a router that has not reached the catalog since
that was vouched for on disks from before two accepted losses. The write, and the loss of its receipt, both come after the vouching.

Cause: the router still counted the forgotten losses, so a route that counts the new one was no news to it (`hear_of_losses` in
crates/router/src/routing/foundings.rs). It took that route from a group's copy."""
import contextlib
import shutil

from _by_hand import Session
from _cluster import Cluster, run
from _late_messages import Background, SlowRouter
from _members import ByHand, command_of, flag, kill, require
from _outages import one_warehouse_each, through
from _vouching import CatalogImages

# Each session has its receipt in one of the two groups, at random.
SESSIONS = 40
SLOW = 10


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        client = through(cluster, timeoutMS=60_000)
        (host,) = (shard["host"] for shard in client.admin.command("listShards")["shards"] if shard["_id"] == "g1")
        commands, members = [command_of(node) for node in cluster.nodes("g1")], []
        sessions = [Session(cluster) for _ in range(SESSIONS)]

        def lose_g1():
            for member in members:
                member.kill()
            for command in commands:
                shutil.rmtree(flag(command, "--data-dir"))
            members[:] = [stack.enter_context(ByHand(command + ["--new-group"])) for command in commands]
            require(lambda: all(member.is_ready() for member in members), "the group to serve again")
            client.admin.command("addShard", host, acceptDataLoss=True)

        def stock():
            client.freight.pallets.insert_many([{"warehouse": 0, "label": label, "scans": 0} for label in range(SESSIONS)])

        def scan(router, label):
            update = {"q": {"warehouse": {"$in": [0, 1]}, "label": label}, "u": {"$inc": {"scans": 1}}}
            return sessions[label].numbered(router, "freight", {"update": "pallets", "updates": [update]})

        images = CatalogImages(cluster)
        kill(cluster, *cluster.nodes("g1"))
        lose_g1()
        lose_g1()
        slow = stack.enter_context(SlowRouter(cluster))
        # So it has read all that it needs for a retryable write.
        slow.client.freight.probe.insert_one({})
        slow.gate.shut_at(b"")
        assert slow.gate.has_shut.wait(30), "the router has sent the catalog nothing"
        images.vouch()
        client.admin.command("addShard", host, acceptDataLoss=True)

        one_warehouse_each(client, "freight.pallets", groups=2)
        stock()
        assert all(scan(0, label)["nModified"] == 1 for label in range(SESSIONS))
        client.freight.pallets.rename("shipped")
        lose_g1()
        stock()
        client.admin.command("moveCollection", "freight.pallets", toShard="g0")

        retries = [Background(lambda label=label: scan(SLOW, label)) for label in range(SESSIONS)]
        # They may rightly wait for the catalog.
        retries[-1].join(8)
        slow.gate.open()
        for retry in retries:
            retry.outcome()
        assert client.freight.shipped.count_documents({"scans": 1}) == SESSIONS
        twice = client.freight.pallets.count_documents({"scans": 1})
        return twice > 0, f"{twice} of {SESSIONS} writes were applied both in the renamed collection and in the new one"


run(finding)
