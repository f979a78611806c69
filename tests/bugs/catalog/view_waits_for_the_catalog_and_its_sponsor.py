"""While the catalog and a view's sponsor both lack a primary, the view cannot be read in the healthy groups. The chaos drill's `others-serve`
reports that with `--seed 1 --seconds 50 --faults kill_majority`.

Cause: only those two can say that the view has not changed (crates/router/src/ddl/views.rs). For every group to say so, a change would have to wait
for any one group's election. See journal/reviews/waits-that-remain.md."""
from _cluster import Cluster, run
from _outages import PATIENCE_S, electing, is_served, one_warehouse_each, require_served, through


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        freight = through(cluster).freight
        one_warehouse_each(freight.client, "freight.stock", groups=2)
        freight.stock.insert_many([{"warehouse": 0}, {"warehouse": 1}])
        freight.create_collection("shown", viewOn="stock", pipeline=[])

        for lost, healthy in ("g0", {"warehouse": 1}), ("g1", {"warehouse": 0}):
            list(freight.shown.find())
            freight.client.list_database_names()
            with electing(cluster, "catalog"), electing(cluster, lost):
                require_served(lambda: freight.stock.find_one(healthy), "a read of the collection itself")
                if not is_served(lambda: freight.shown.find_one(healthy)):
                    return True, f"a read of a view in a healthy group waited over {PATIENCE_S} s for the catalog and {lost}"
        return False, "the view was read whichever group was down with the catalog"


run(finding)
