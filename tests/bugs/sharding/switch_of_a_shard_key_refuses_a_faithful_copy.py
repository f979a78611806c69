"""A collection already has an index on its future shard key, made with `background: true`, as Mongoose makes all of them, or with the directions as doubles,
as the legacy shell sends them. An operator follows the manual's steps. After the whole copy, and with writes stopped, the rename fails with 125, "differs in the index".
It does so every time, and the collection is left read-only. With 0.5.0 its steps succeed.

Promise broken: the printed steps change a shard key. The rename is to fail only if the copy lacks an option or an index.

Cause: `shardCollection` makes that index on the copy, and `createIndexes` rightly takes the old one's for the same. But `check_replaceable_by`
(crates/catalog/src/read_only.rs) compares the listed specifications byte by byte.

With CONTROL=1 the index is made with neither."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from drills.parcels import steps_of_the_page

IS_CONTROL = os.environ.get("CONTROL") == "1"
PLAIN = {"key": {"region": 1, "tracking": 1}, "name": "region_1_tracking_1"}
INDEXES = {"background": PLAIN | {"background": True}, "doubles": PLAIN | {"key": {"region": 1.0, "tracking": 1.0}}}


def finding() -> tuple[bool, str]:
    with Cluster(groups=2, cache_mib=64) as cluster:
        client, refused = cluster.client(), {}
        client.admin.command("addShardToZone", "g0", zone="eu")
        for name, index in INDEXES.items():
            client.drop_database("freight")
            client.admin.command("shardCollection", "freight.parcels", key={"_id": 1})
            client.freight.command("createIndexes", "parcels", indexes=[PLAIN if IS_CONTROL else index])
            client.freight.parcels.insert_many({"region": "us", "tracking": number} for number in range(10))
            try:
                exec("".join(steps_of_the_page(cluster.uri)), {})
            except OperationFailure as error:
                print(error.details["errmsg"])
                refused[name] = error.code
    return bool(refused), f"the manual's steps failed for these indexes on the new key: {refused}"


run(finding)
