"""A vouched catalog that forgot an `addShard` and a `removeShard` gives the removed group's ranges to a group that never had them.

While one member of the catalog is down, g2 is added, and g1 is drained into it and removed. The catalog loses its other two disks, and the operator vouches for
the survivor. Reads then succeed without any of g1's documents, though those are older than the survivor's disk, and are whole on g2's three. An insert
of one of their `_id`s is acknowledged. No log line says that documents are missing.

Promises: P55, that vouching costs only the latest writes; P25 and P59; "A move: it is taken from the groups" (docs/operate/runbooks.md).

Cause: `adopt_removal` (crates/router/src/ddl/vouching/removals.rs) assumes that the entries have caught up, but only listed groups were asked, and g2 is not listed.
`without_group` (crates/catalog/src/moves.rs) then hands every range that is still g1's to the first active group.
By reading, a request that meets the removed group does the same, through `take_out_of`.

With CONTROL=1 the survivor knows of g2, and misses only the removal. Release 0.3.0 has it too.
"""
import pymongo

from _cluster import Cluster, poll, require, run, shard_by_range
from _members import kill
from _streams import IS_CONTROL, outcome
from _survivor import Survivor

IDS = list(range(10))


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = pymongo.MongoClient("127.0.0.1", cluster.port)
        pallets = client.freight.pallets
        shard_by_range(client, pallets.full_name, "_id", 5)
        pallets.insert_many({"_id": key} for key in IDS)
        if IS_CONTROL:
            cluster.cli("add-group")
        with Survivor(cluster, "catalog"):
            if not IS_CONTROL:
                cluster.cli("add-group")
            client.admin.command("moveChunk", pallets.full_name, find={"_id": 5}, to="g2")
            client.admin.command("balancerStart")
            require(lambda: client.admin.command("removeShard", "g1")["state"] == "completed", "g1 to be removed", 60)
            kill(cluster, *cluster.nodes("g1"))

        def wrong_answer():
            with pymongo.timeout(2):
                found = outcome(lambda: sorted(pallets.distinct("_id")))
            return isinstance(found, list) and found != IDS and f"a read gave {found} of {len(IDS)} documents"

        if not (wrong := poll(wrong_answer, 8, every_s=0.5)):
            return False, "every read was whole, or failed"
        with pymongo.timeout(5):
            return True, f"{wrong}, and a second _id 7 got {outcome(lambda: pallets.insert_one({'_id': 7}))!r:.80}"


run(finding)
