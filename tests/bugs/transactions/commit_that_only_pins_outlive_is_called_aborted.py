"""A transaction reads in one group, and shares a counter in another, so the first prepares only its pins. The second stores the commit, and the
router dies. The session goes on, and the counter moves to a third group. The second then loses all its disks, and its loss is accepted.
The transaction is called aborted, though its increment is there.

Cause: a ballot aborts if none of the groups that are left has a write of it (`decision_of` in crates/router/src/transaction/bereft.rs), and
their refusal is then taken for proof that it never committed (`is_known_aborted` in status.rs)."""
import contextlib

from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _late_messages import Background
from _losses import lose, settled_status
from _members import kill, require
from _outages import one_warehouse_each, through

HOLD = "holdAfterFirstDecide"
PALLET, COUNTER = ({"_id": warehouse, "warehouse": warehouse} for warehouse in (0, 1))
INCREMENT = {"update": "stock", "updates": [{"q": COUNTER, "u": {"$inc": {"crates": 1}}}]}


def finding():
    with Cluster(groups=3, cache_mib=128, test_commands="true") as cluster, contextlib.ExitStack() as stack:
        first, second = (through(cluster, router, timeoutMS=60_000) for router in (0, 1))
        for namespace in ("freight.pallets", "freight.stock"):
            one_warehouse_each(second, namespace)
        second.freight.pallets.insert_one(PALLET)
        second.freight.stock.insert_one({**COUNTER, "crates": 0})
        for client in (first, second):
            client.admin.command("configureFailPoint", "holdBeforeSettle", mode="alwaysOn")
        first.admin.command("configureFailPoint", HOLD, mode="alwaysOn", data={"namespace": "freight.stock"})

        session = Session(cluster)
        assert is_applied(session.start(0, "freight", {"find": "pallets", "filter": PALLET, "limit": 1, "singleBatch": True}))
        # An increment is shared if it meets a write that is newer than its snapshot.
        first.freight.stock.update_one(COUNTER, {"$inc": {"visits": 1}})
        assert is_applied(session.numbered(0, "freight", {**INCREMENT, "autocommit": False}))

        def commit():
            with contextlib.suppress(Exception):
                session.end(0, "commit")

        committing, number = Background(commit), session.number
        require(lambda: first.admin.command("serverStatus")["parked"][HOLD], "the commit to be held")
        kill(cluster, cluster.routers()[0])
        committing.outcome()
        session.number = type(number)(number + 1)
        assert is_applied(session.numbered(1, "freight", {"insert": "stock", "documents": [{"warehouse": 1}]}))
        second.admin.command("moveChunk", "freight.stock", find={"warehouse": 1}, to="g2")

        lose(cluster, second, "g1", stack)
        second.admin.command("configureFailPoint", "holdBeforeSettle", mode="off")
        status = settled_status(second, session.lsid, number)
        crates = second.freight.stock.find_one(COUNTER)["crates"]
        return status == "aborted" and crates == 1, f"its status is {status}, and {crates} of its 1 increment is there"


run(finding)
