"""An ordered, retryable bulkWrite is told that it stopped at its first write, whose name is a view's. But its second write has been applied.

It is paused_refusal_disagrees_with_a_miss.py with one more fault: while the first copy's router is held up, the catalog is vouched for on
disks from before that copy. Both answers are given after the vouching.

Cause: the catalog's group alone keeps the choice between a refusal and a miss (`choose_verdicts` in crates/router/src/write/missing.rs).
It has forgotten the refusal, so it chooses again for the other copy, and the first router goes on with the choice that it had.
That router now sees the other's miss, and says that the outcome is unknown. But its refusal stays in the group that was down, which gives
it to a late copy once the name has a collection there."""
import contextlib

from _by_hand import Session
from _cluster import Cluster, run
from _late_messages import Background, Gate, SlowRouter
from _members import kill
from _outages import through
from _vouching import CatalogImages

SLOW = 10


class GateAfterRefusal(Gate):
    """Lets the catalog be offered the refusal, and shuts at the next message."""

    def let_pass(self, data):
        super().let_pass(data)
        if b"is a view" in data and not self.has_shut.is_set():
            self.shut_at(b"")


def is_false(reply, stored):
    if not reply["ok"]:
        assert reply["codeName"] == "OutcomeUnknown", reply
        return False
    return reply["nInserted"] != stored


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        db = through(cluster, timeoutMS=60_000).freight
        db.client.admin.command("balancerStop")
        for name, group in [("crates", "g1"), ("probe", "g0")]:
            db[name].insert_one({"_id": 0})
            db.client.admin.command("moveCollection", f"freight.{name}", toShard=group)
        # The first such write has to offer its verdict twice.
        db.missing.delete_one({})
        session = Session(cluster)
        session.gossip = {"$clusterTime": db.command("create", "pallets", viewOn="crates", pipeline=[])["$clusterTime"]}
        images = CatalogImages(cluster)

        slow = SlowRouter(cluster)
        slow.gate = GateAfterRefusal()
        stack.enter_context(slow)
        slow.client.freight.probe.find_one()
        ops = [{"delete": 0, "filter": {}}, {"insert": 1, "document": {"_id": 1}}]
        command = {"bulkWrite": 1, "ops": ops, "nsInfo": [{"ns": "freight.pallets"}, {"ns": "freight.crates"}]}
        waiting = Background(lambda: session.numbered(SLOW, "admin", command))
        assert slow.gate.wait_until_shut(waiting), "the first copy ended without offering its refusal"
        # One more write, so that the offer has been stored and answered.
        db.create_collection("later")
        images.vouch()
        db.pallets.drop()
        # Killed, since a paused group would store the miss as it woke.
        silent = cluster.nodes("g0")
        kill(cluster, *silent)
        other = session.numbered(0, "admin", command)
        for node in silent:
            cluster.cli("start", node["name"])
        # Until both routers can reach that group again.
        for client in (db.client, slow.client):
            client.freight.probe.find_one()
        slow.gate.open()
        first = waiting.outcome()
        assert other["ok"], other
        stored = db.crates.count_documents({"_id": 1})
        if is_false(first, stored):
            return True, f"the first copy was told {first['cursor']['firstBatch']}, and {stored} of its 1 later inserts is stored"
        db.create_collection("pallets")
        db.client.admin.command("moveCollection", "freight.pallets", toShard="g0")
        late = session.numbered(0, "admin", command)
        return is_false(late, stored), f"a late copy was told {late.get('cursor', late)}, and {stored} of its 1 later inserts is stored"


run(finding)
