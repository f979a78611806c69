"""`$currentOp` does not say whose an idle transaction is: it has no `appName` and no `client`. MongoDB's mongos gives both.

That is the transaction which everyone else is waiting for. The console and the waiter's error do not name its application either, so an operator can
abort it, but cannot learn which service to mend."""
import time

import pymongo

from _cluster import Cluster, run


def finding():
    with Cluster(groups=1) as cluster:
        client = pymongo.MongoClient("127.0.0.1", cluster.port, appname="nightly-billing")
        client.freight.containers.insert_one({"_id": "K7"})
        with client.start_session() as session:
            session.start_transaction()
            client.freight.containers.update_one({"_id": "K7"}, {"$set": {"seal": 1}}, session=session)
            time.sleep(2)
            idle, = client.admin.aggregate([{"$currentOp": {"allUsers": True, "idleSessions": True, "localOps": True}}, {"$match": {"type": "idleSession"}}])
        return idle.get("appName") != "nightly-billing" or "client" not in idle, f"the idle transaction has the fields {sorted(idle)}"


run(finding)
