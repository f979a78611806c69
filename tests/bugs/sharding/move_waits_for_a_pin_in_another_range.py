"""While g1 elects, a range cannot be moved from g0 to g2, though no transaction has touched it. One that is prepared in g0 and g1 has shared
a counter, and has read a document of another range in g0. That is against the README's fifth promise. Only the move waits: the range is served meanwhile.

Cause: a pin names a place and no shard key, so a prepared one holds every range of its collection in that group (`holders` in
crates/shard/src/moves/handover.rs). That is the price of journal/bugs/sharding/bug-range_leaves_a_prepared_pin.md."""
import time

from _cluster import Cluster, run
from _late_messages import Background, until
from _outages import PATIENCE_S, electing, is_served, require_served, through

PALLET, UNTOUCHED = {"_id": "pallet", "site": 0}, {"_id": "untouched", "site": 1}
COUNTER, INVOICE, FAR = ({"_id": name, "site": site} for name, site in (("counter", 0), ("invoice", 0), ("far", 1)))
ADD = {"$inc": {"n": 1}}


def hold(client, mode):
    client.admin.command("configureFailPoint", "holdAfterFirstPrepare", mode=mode)


def place(client, namespace, groups):
    """Site 0 goes to the first, and site 1 to the second."""
    client.admin.command("shardCollection", namespace, key={"site": 1})
    client.admin.command("split", namespace, middle={"site": 1})
    for site, group in enumerate(groups):
        client.admin.command("moveChunk", namespace, find={"site": site}, to=group)


def is_moved(cluster, client, name, shares):
    pallets, stock = client.freight[name], client.freight.stock
    place(client, pallets.full_name, ["g0", "g0"])
    pallets.insert_many([PALLET, UNTOUCHED])
    with client.start_session() as session:
        session.start_transaction()
        pallets.find_one(PALLET, session=session)
        stock.update_one(INVOICE, {"$set": {"for": name}}, session=session)
        stock.update_one(FAR, {"$set": {"for": name}}, session=session)
        if shares:
            # Meeting this later write makes the transaction's increment a share, and so its read a pin.
            stock.update_one(COUNTER, ADD)
        stock.update_one(COUNTER, ADD, session=session)

        # g0 votes, and g1 loses its majority just before it is asked.
        hold(client, "alwaysOn")
        commit = Background(session.commit_transaction)
        until(lambda: client.admin.command("serverStatus")["parked"]["holdAfterFirstPrepare"], 10, "the commit was not held")
        with electing(cluster, "g1"):
            hold(client, "off")
            move = Background(lambda: client.admin.command("moveChunk", pallets.full_name, find={"site": 1}, to="g2"))
            if is_served(lambda: stock.find_one(INVOICE)):
                raise RuntimeError("the transaction was settled before g1 was paused")
            has_moved = not move.is_alive()
            require_served(lambda: pallets.update_one(UNTOUCHED, ADD), "a write to the range that is moving")
        commit.outcome()
    if isinstance(outcome := move.outcome(), Exception):
        raise outcome
    return has_moved


def finding():
    with Cluster(groups=3, cache_mib=128, test_commands="true") as cluster:
        client = through(cluster)
        client.admin.command("balancerStop")
        place(client, "freight.stock", ["g0", "g1"])
        client.freight.stock.insert_many({**document, "n": 0} for document in (COUNTER, INVOICE, FAR))
        for router in (0, 1):
            through(cluster, router).admin.command("configureFailPoint", "holdBeforeSettle", mode="alwaysOn")
        if not is_moved(cluster, client, "control", shares=False):
            raise RuntimeError("the control was not served: a move beside a transaction with no pin")
        until(lambda: is_served(lambda: client.freight.stock.update_one(FAR, ADD)), 20, "g1 did not recover")
        time.sleep(3)
        if not is_moved(cluster, client, "pallets", shares=True):
            return True, f"a move from g0 to g2, of a range that nobody had touched, waited over {PATIENCE_S} s while g1 elected"
        return False, "the range moved while g1 elected"


run(finding)
