"""A range that is copied again after a vouching puts duplicates under a unique index, and every backup of the cluster is then refused.

While one member of g1 is down, a collection moves there. Its owner deletes a duplicate, and makes a unique index. g1 loses its other two disks,
and the operator vouches for the survivor. The index is built over nothing, and the donor's copy is then stored beneath it with the duplicate.
`validate` says that all is valid, and no error is logged. With VARIANT=back the index is old: the collection leaves g1, a document is replaced by
another with the same key, and it comes back. The refill lays the new document beside the one on the old disk.

Promise: after a vouching, "an index that can no longer be built, such as a unique one over a duplicate, is dropped everywhere", and later backups are
whole (docs/operate/runbooks.md, CHANGELOG.md).

Cause: `Migrations::refill` (crates/shard/src/migration/refill.rs) stores by `import_document`, which checks no unique key, since a move's copy
ends as the donor's. A refill comes after the indexes are installed, and deletes nothing that the old disk has in the range. It is new with kept ranges;
before them, the range was empty or old, and backups went on.

Such a move is now refused. crates/router/tests/router/arrivals.rs stages the rest of the story on an old image of a disk.

With CONTROL=1 the survivor misses nothing.
"""
import os

from _backups import IS_CONTROL, last_line, waybill
from _cluster import Cluster, poll, require, run
from _members import read_ids
from _survivor import Survivor, try_to_move

COMES_BACK = os.environ.get("VARIANT") == "back"


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets

        def move(group):
            try_to_move(cluster, client, "moveCollection", "freight.pallets", toShard=group)

        client.admin.command("balancerStop")
        pallets.insert_many({"_id": number, "label": number} for number in range(10))
        if COMES_BACK:
            pallets.create_index("label", unique=True)
        else:
            pallets.insert_one({"_id": 10, "label": 3})
        move("g1" if COMES_BACK else "g0")
        with Survivor(cluster, "g1", is_current=IS_CONTROL):
            if COMES_BACK:
                move("g0")
                pallets.replace_one({"_id": 3}, {"label": 33})
                pallets.delete_one({"_id": 4})
                pallets.insert_one({"_id": 10, "label": 4})
                move("g1")
            else:
                move("g1")
                pallets.delete_one({"_id": 10})
                pallets.create_index("label", unique=True)
        require(lambda: read_ids(cluster) is not None, "a read")

        def is_sound():
            labels = [pallet["label"] for pallet in pallets.find()]
            return len(set(labels)) == len(labels) or not any(index.get("unique") for index in pallets.list_indexes())

        holds = poll(is_sound, 5)
        backup = waybill("backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, "backup"))
        line = f"the unique index {'holds or is gone' if holds else 'has a duplicate'}, and a backup exits {backup.returncode}: {last_line(backup)[-150:]}"
        return not holds or backup.returncode != 0, line


run(finding)
