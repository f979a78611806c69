"""While an operator's copy for a new shard key is catching up, which can take hours, the application drops the collection's TTL index, to keep its parcels.
The drop is acknowledged, and the old collection keeps them. The copy still has the index and expires them. The rename accepts it, and they are gone for good,
with the dropped index back in place. A dropped unique index comes back likewise.

Promises broken: 1 and 28 (a change to a collection happens as its answer says); "Changing a shard key loses no write". The page does not forbid changes to indexes.

Cause: `check_replaceable_by` (crates/catalog/src/read_only.rs) lets the copy have any further index, even one that expires or refuses documents, and
the steps' stream shows no changes to indexes.

With CONTROL=1 the index is dropped before the steps begin."""
import datetime
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, require, run
from drills.parcels import steps_of_the_page

IS_CONTROL = os.environ.get("CONTROL") == "1"


def finding() -> tuple[bool, str]:
    with Cluster(groups=2, cache_mib=64) as cluster:
        client, variables = cluster.client(), {}
        parcels, clock = client.freight.parcels, client.other.clock
        client.admin.command("addShardToZone", "g0", zone="eu")
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        for collection in (parcels, clock):
            collection.create_index("due", expireAfterSeconds=0)
        due = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=8)
        parcels.insert_many({"_id": number, "region": "us", "tracking": number, "due": due} for number in range(20))
        *preparation, switch = steps_of_the_page(cluster.uri)
        if IS_CONTROL:
            parcels.drop_index("due_1")
        exec("".join(preparation), variables)
        if not IS_CONTROL:
            parcels.drop_index("due_1")
        for _ in range(2):  # So that a whole pass of expiry comes after that time.
            clock.insert_one({"due": due})
            require(lambda: not clock.find_one(), "expiry", 150)
        assert parcels.count_documents({}) == 20
        try:
            exec(switch, variables)
        except OperationFailure as error:
            print(f"the switch was refused: {error}")
        held, indexes = parcels.count_documents({}), sorted(parcels.index_information())
    return held < 20 or "due_1" in indexes, f"after its TTL index was dropped, the collection has {held} of 20 parcels, and the indexes {indexes}"


run(finding)
