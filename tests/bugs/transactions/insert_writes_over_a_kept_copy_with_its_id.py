"""An insert in the donor writes over a kept copy that has its `_id`, so a refill silently lacks that old document.

The collection is sharded by `site`, and two sites use one `_id`. While one member of g1 is down, the first's range moves there. The second's document is then
inserted in g0. g1 loses its other two disks, and the operator vouches for the survivor. The range comes back without the first, and the log says "as it was when it moved".

Promise: after vouching, only the "latest writes" may be missing, and a kept range is sent again as it was when it moved (docs/operate/runbooks.md).

Cause: `is_taken` (crates/shard/src/serve/insert.rs) lets an insert write over any orphan, kept or not. Before kept ranges, the whole range was lost.

Such a move is now refused. crates/router/tests/router/arrivals.rs stages the rest of the story on an old image of a disk.

With CONTROL=1 the second document has another `_id`.
"""
import contextlib

from pymongo.errors import DuplicateKeyError

from _cluster import Cluster, poll, require, run, shard_by_range
from _disks import IS_CONTROL
from _members import read_ids
from _survivor import Survivor, try_to_move


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        shard_by_range(client, "freight.pallets", "site", 100)
        pallets.insert_many({"_id": number, "site": number} for number in range(100))
        with Survivor(cluster, "g1"):
            has_moved = try_to_move(cluster, client, "moveRange", "freight.pallets", min={"site": 50}, max={"site": 100}, toShard="g1")
            with contextlib.nullcontext() if has_moved else contextlib.suppress(DuplicateKeyError):
                pallets.insert_one({"_id": 600 if IS_CONTROL else 60, "site": 1})
        require(lambda: read_ids(cluster), "a read")

        def lost():
            return 50 - pallets.count_documents({"site": {"$gte": 50}})

        return not poll(lambda: lost() == 0, 3), f"{lost()} of 50 documents that are older than the survivor's disk are gone"


run(finding)
