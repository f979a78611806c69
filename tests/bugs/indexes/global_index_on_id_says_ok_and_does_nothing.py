"""`createIndex({_id: 1}, {global: true})` answers `ok`, and changes nothing, although the console advises it.

In a collection that is sharded by customer, `findById` and Mongoose's `save()` filter by `_id` alone. The console says "Asks every group. Filter by customer,
or use a global index." The command says "all indexes already exist", and the query goes on asking every group. `collMod` with `global: true` is refused with
"the _id index cannot be hidden, and cannot expire documents". Either make the index global, or refuse it by name."""
import time

from pymongo.errors import OperationFailure

from _cluster import Cluster, run


def finding():
    with Cluster(groups=2) as cluster:
        client = cluster.client()
        client.admin.command("shardCollection", "freight.bookings", key={"customer": "hashed"})
        bookings = client.freight.bookings
        bookings.insert_many([{"_id": n, "customer": n} for n in range(100)], ordered=False)
        try:
            reply = client.freight.command("createIndexes", "bookings", indexes=[{"key": {"_id": 1}, "name": "_id_", "global": True}])
        except OperationFailure as error:
            return False, f"it was refused: {error.details['errmsg']}"
        time.sleep(5)
        states = {str(it.get("global")) for it in bookings.aggregate([{"$indexStats": {}}]) if it["name"] == "_id_"}
        return states == {"no"}, f"it answered ok ({reply.get('note')}), and $indexStats has global: {states}"


run(finding)
