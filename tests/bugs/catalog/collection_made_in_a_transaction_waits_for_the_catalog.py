"""While the catalog elects, a collection that a transaction made with `create` takes no inserts through some routers, although its group is well.

A transaction creates `pallets`, inserts a document, and commits, through router 0. That router goes on inserting, and lists the collection.
The catalog then elects. Router 1, which has not used the name yet, reads and updates the document, but its insert waits for the catalog.
In the control the collection is created outside the transaction, and the insert is served.

Promises broken: P5 (brief.md) and P40 (docs/reference/guarantees.md), that the catalog's election delays no request for other groups' data.
"What waits for another group" says that groups keep copies of the routes, and does not list this wait.

Cause: `settle_provisional` in crates/router/src/ddl/provisional.rs stores `confirmed()` in the catalog, and does not share it. So the group's copy
stays provisional, and names its creator, until the collection next changes. Given such a route, `write_batch` in crates/router/src/write/batch.rs
calls `await_creator`, which begins by reading the catalog, and not by asking the group whether the creator has committed."""
import os
import time

from _cluster import Cluster, run
from _outages import PATIENCE_S, electing, is_served, require_served, through

IS_CONTROL = os.environ.get("CONTROL") == "1"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        first, pallets = through(cluster, 0).freight, through(cluster, 1).freight.pallets
        if IS_CONTROL:
            first.command("create", "pallets")

        def make(session):
            if not IS_CONTROL:
                first.command("create", "pallets", session=session)
            first.pallets.insert_one({"_id": 1}, session=session)

        with first.client.start_session() as session:
            session.with_transaction(make)
        first.pallets.insert_one({"_id": 2})
        assert first.list_collection_names() == ["pallets"]
        time.sleep(1.5)
        with electing(cluster, "catalog"):
            time.sleep(1)
            require_served(lambda: pallets.find_one({"_id": 1})["_id"], "a read")
            require_served(lambda: pallets.update_one({"_id": 1}, {"$set": {"crates": 4}}), "an update")
            served = is_served(lambda: pallets.insert_one({"_id": 3}))
        return not served, f"the insert was {'served' if served else 'not served'} within {PATIENCE_S} s, while the catalog elected"


run(finding)
