"""An ordered, retryable bulkWrite is told that it stopped at its first write, whose name is a view's. But its second write has been applied.

Its router was paused after it had seen the view. Meanwhile the view was dropped, and another copy found no collection while one group
was electing. That copy matched nothing, and went on.

Cause: the group that was electing had no receipt of the miss, so it stored the refusal, which outranked the others' misses
(see `choose_verdicts` in crates/router/src/write/missing.rs)."""
import contextlib

from _by_hand import Session
from _cluster import Cluster, run
from _late_messages import Background, Gate, SlowRouter
from _outages import electing, through

SLOW = 10


class GateBehind(Gate):
    """Shuts at the message that follows a number of those that name something."""

    def __init__(self):
        super().__init__()
        self.name, self.left = None, 0

    def let_pass(self, data):
        if self.name and self.left == 0:
            self.name = None
            self.shut_at(b"")
        elif self.name and self.name in data:
            self.left -= 1
        super().let_pass(data)


def disagreement(cluster, slow, db, lookups):
    view, session = f"pallets{lookups}", Session(cluster)
    session.gossip = {"$clusterTime": db.command("create", view, viewOn="crates", pipeline=[])["$clusterTime"]}
    ops = [{"delete": 0, "filter": {}}, {"insert": 1, "document": {"_id": lookups}}]
    command = {"bulkWrite": 1, "ops": ops, "nsInfo": [{"ns": f"freight.{view}"}, {"ns": "freight.crates"}]}
    slow.gate.left, slow.gate.name = lookups, view.encode()
    paused = Background(lambda: session.numbered(SLOW, "admin", command))
    with contextlib.ExitStack() as stack:
        stack.callback(slow.gate.open)
        if not slow.gate.wait_until_shut(paused):
            return None
        db[view].drop()
        with electing(cluster, "g0"):
            other = session.numbered(0, "admin", command)
        # Until both routers can reach that group again.
        for client in (db.client, slow.client):
            client.freight.probe.find_one()
    first = paused.outcome()
    stored = db.crates.count_documents({"_id": lookups})
    if first["ok"] and other["ok"] and first["nInserted"] != stored:
        return f"a copy was told {first['cursor']['firstBatch']}, though the insert after that has been applied"
    return None


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        slow = SlowRouter(cluster)
        slow.gate = GateBehind()
        db = through(cluster, timeoutMS=60_000).freight
        db.client.admin.command("balancerStop")
        for name, group in [("crates", "g1"), ("probe", "g0")]:
            db[name].insert_one({"_id": 0})
            db.client.admin.command("moveCollection", f"freight.{name}", toShard=group)
        with slow:
            slow.client.freight.probe.find_one()
            # One of these is its last look at the name.
            for lookups in range(1, 5):
                if seen := disagreement(cluster, slow, db, lookups):
                    return True, seen
        return False, "the copies agreed, wherever the router was paused"


run(finding)
