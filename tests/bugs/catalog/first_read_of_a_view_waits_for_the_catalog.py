"""While the catalog elects, a router cannot read a view that it has not read since the view was last changed, although the view's
collection is in a healthy group, and the router can read that.

This is what is left of `views_stall_while_the_catalog_elects`, against the README's fifth promise. docs/reference/guarantees.md admits it.

Cause: a view's sponsor can say that a cached definition still holds, but keeps no copy to give out (crates/router/src/ddl/views.rs)."""
from _cluster import Cluster, run
from _outages import PATIENCE_S, electing, is_served, require_served, through


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster:
        operator, application = through(cluster, 0).freight, through(cluster, 1).freight
        application.invoices.insert_one({"_id": 1, "paid": False})
        operator.command("create", "unpaid", viewOn="invoices", pipeline=[{"$match": {"paid": False}}])

        with electing(cluster, "catalog"):
            require_served(lambda: application.invoices.find_one({"_id": 1}), "a read of the collection")
            if not is_served(lambda: application.unpaid.find_one({"_id": 1})):
                return True, f"a router's first read of a view waited over {PATIENCE_S} s for the catalog"
        return False, "the view was read while the catalog had no primary"


run(finding)
