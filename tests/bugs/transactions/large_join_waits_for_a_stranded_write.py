"""A join whose results cannot be held back waits for an election if a group that it reads holds a write to another document of the joined collection,
which is prepared with the electing group. So does one whose trial runs keep searching for new keys. This is what is left of `large_join_waits_for_unrelated_group`.

Cause: such a group answers only a probe for one search, and a later run may make other searches (crates/router/src/read/freshness.rs). See journal/reviews/waits-that-remain.md."""
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run
from _members import require
from _outages import PATIENCE_S, electing, is_served, one_warehouse_each, require_served, through

STOCK, HOLD = "freight.stock", "holdAfterVotes"


def finding():
    with Cluster(groups=2, cache_mib=128, test_commands="true") as cluster, ThreadPoolExecutor() as pool:
        routers = [through(cluster, router) for router in range(len(cluster.routers()))]
        writer, stock = routers[0], routers[1].freight.stock
        one_warehouse_each(writer, STOCK, groups=2)
        stock.insert_one({"warehouse": 0, "padding": "x" * 1_000_000})

        def first_of(copies):
            pipeline = [
                {"$match": {"warehouse": 0}},
                {"$lookup": {"from": "stock", "localField": "warehouse", "foreignField": "warehouse", "as": "same"}},
                {"$set": {"copy": {"$range": [0, copies]}}},
                {"$unwind": "$copy"},
            ]
            with stock.aggregate(pipeline, allowDiskUse=False, batchSize=1) as cursor:
                next(cursor)

        def hold(mode):
            for client in routers:
                client.admin.command("configureFailPoint", "holdBeforeSettle", mode=mode)
            writer.admin.command("configureFailPoint", HOLD, mode=mode, data={"namespace": STOCK})

        require_served(lambda: first_of(100), "the large join, with every group well")
        session = writer.start_session()
        session.start_transaction()
        writer.freight.stock.insert_many([{"warehouse": -1}, {"warehouse": 1}], session=session)
        hold("alwaysOn")
        pool.submit(session.commit_transaction)
        try:
            require(lambda: writer.admin.command("serverStatus")["parked"][HOLD], "the commit to be held")
            with electing(cluster, "g1"):
                require_served(lambda: first_of(2), "a small join")
                if not is_served(lambda: first_of(100)):
                    return True, f"a join with 200 MB of results waited over {PATIENCE_S} s for a prepared write that it does not read"
        finally:
            hold("off")
        return False, "the join was served"


run(finding)
