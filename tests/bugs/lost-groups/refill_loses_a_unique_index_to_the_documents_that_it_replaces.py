"""After a vouching, a unique index is dropped everywhere although no document breaks it, and duplicates are then accepted.

While one member of g1 is down, a collection leaves g1. Its owner deletes a duplicate and makes a unique index, and the collection comes back. g1 loses its other
two disks, and the operator vouches for the survivor. The refill brings every document as it should be, with no duplicate. The index is gone all the same.

Promise: after a vouching, indexes "are installed again", and only one "that can no longer be built" is dropped (docs/operate/runbooks.md).

Cause: `tell_of_every_entry` (crates/router/src/ddl/vouching/group.rs) installs the definition first, so the index is built over the old disk's documents, and fails.
`ClearForRefill` then deletes those, but nothing begins the build again. Earlier builds drop the index too, but they keep the duplicate.

Such a move is now refused. crates/router/tests/router/arrivals.rs stages the rest of the story on an old image of a disk.

With CONTROL=1 the duplicate is deleted before the member goes down.
"""
from _cluster import Cluster, poll, require, run
from _disks import IS_CONTROL
from _members import read_ids
from _survivor import Survivor, try_to_move


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets

        def move(group):
            try_to_move(cluster, client, "moveCollection", "freight.pallets", toShard=group)

        client.admin.command("balancerStop")
        pallets.insert_many({"_id": number, "label": number % 10} for number in range(10 if IS_CONTROL else 11))
        move("g1")
        with Survivor(cluster, "g1"):
            move("g0")
            pallets.delete_one({"_id": 10})
            pallets.create_index("label", unique=True)
            move("g1")
        require(lambda: read_ids(cluster), "a read")
        is_dropped = poll(lambda: "label_1" not in pallets.index_information(), 5)
        labels = [pallet["label"] for pallet in pallets.find()]
        is_needless = bool(is_dropped) and len(set(labels)) == len(labels)
        return is_needless, f"the unique index is {'gone' if is_dropped else 'there'}, and the labels are {sorted(labels)}"


run(finding)
