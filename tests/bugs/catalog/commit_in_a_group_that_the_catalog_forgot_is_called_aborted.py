"""After a vouched catalog has forgotten an `addShard`, a new, acknowledged commit in that group is called `aborted`.

While one member of the catalog is down, g2 is added and given a range. The catalog loses its other two disks, and the operator vouches for the survivor. The move is
adopted, and running routers go on serving the range, but g2 is not listed. A transaction then commits there. A router that has been restarted calls it `aborted`,
so an application would run it again, while the others call it `committed`. That router's reads of the range time out.

Promises: P4 and P27, that a status is right, and the same on any router; P55.

Cause: `reconcile_catalog` (crates/router/src/ddl/vouching/catalog.rs) adopts entries that name a group without listing that group, and `prove_abort`
(crates/router/src/commit/status.rs) asks only those that are listed or remembered.

With CONTROL=1 the survivor knows of g2, and misses only the move. Release 0.3.0 adopts nothing, and fails the write.
"""
import pymongo
from bson import Int64

from _cluster import Cluster, run
from _losses import settled_status
from _streams import outcome
from _unlisted_group import forget_an_added_group


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        name = forget_an_added_group(cluster).name
        cluster.cli("restart", "router-1")
        clients = [pymongo.MongoClient("127.0.0.1", cluster.port + router) for router in (0, 1)]
        session = clients[0].start_session()
        with pymongo.timeout(10):
            ended = outcome(lambda: session.with_transaction(lambda it: clients[0].freight[name].insert_one({"_id": 20}, session=it)))
        if isinstance(ended, Exception):
            return False, "the transaction was not acknowledged"
        statuses = [settled_status(client, session.session_id, Int64(1)) for client in clients]
        return "aborted" in statuses, f"the two routers call an acknowledged commit {statuses}"


run(finding)
