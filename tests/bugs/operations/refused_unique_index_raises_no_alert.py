"""A unique index that is refused for lacking the shard key (67) is neither logged as a refusal nor counted, so `WaybillFeatureRefused` stays quiet.

That is the very example in its runbook (docs/operate/runbooks.md): "mongoose carries on without a unique index that was refused, and then stores duplicates. The router
logs `refused a feature`". Any Mongoose schema with `tracking: {unique: true}` on a sharded collection meets it. Only the audit log has a trace.

Such an index is now made, so this asks for `prepareUnique`, which is still refused there."""
import pymongo
from pymongo.errors import OperationFailure

from _cluster import Cluster, run


def finding():
    with Cluster(groups=2) as cluster:
        client = pymongo.MongoClient("127.0.0.1", cluster.port)
        client.admin.command("shardCollection", "freight.bookings", key={"_id": "hashed"})
        try:
            client.freight.bookings.create_index("tracking", prepareUnique=True)
            raise AssertionError("the index was made, so nothing was refused")
        except OperationFailure as error:
            code = error.code
        client.freight.bookings.insert_many([{"tracking": "T-1"}, {"tracking": "T-1"}])
        counted = client.admin.command("serverStatus")["refusedFeatures"]
        logged = [line for line in client.admin.command("getLog", "global")["log"] if "refused a feature" in line]
        return not counted or not logged, f"the index was refused ({code}) and duplicates were stored; refusedFeatures is {counted}, and {len(logged)} lines were logged"


run(finding)
