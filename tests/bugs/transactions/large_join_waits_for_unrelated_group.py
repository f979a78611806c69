"""A pipeline that joins only in healthy groups waits for another group's election if there is no room to hold its results back, against
the README's fifth promise. So does one whose trial runs keep searching for new keys. This is what is left of `join_waits_for_unrelated_group`.

Cause: only a trial run that has ended is known to be fresh (crates/router/src/read/freshness.rs). See journal/reviews/waits-that-remain.md."""
from _cluster import Cluster, run
from _outages import PATIENCE_S, electing, is_served, one_warehouse_each, require_served, through


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        client = through(cluster)
        stock = client.freight.stock
        one_warehouse_each(client, "freight.stock", groups=2)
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

        require_served(lambda: first_of(100), "the large join, with every group well")
        with electing(cluster, "g1"):
            require_served(lambda: first_of(2), "a small join")
            if not is_served(lambda: first_of(100)):
                return True, f"a join with 200 MB of results waited over {PATIENCE_S} s for a group that it does not read"
        return False, "the join was served"


run(finding)
