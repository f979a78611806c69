"""A vouched disk breaks the unique index of a shard key. The group refuses writes until that index is dropped, and the drop is refused too.

Promise: "Delete the duplicates, drop the index, and create it again" (docs/operate/runbooks.md).

Cause: `choose_droppable` (crates/router/src/ddl/indexes.rs) keeps a shard key's last index, also one that a group cannot build.

With CONTROL=1 the collection is not sharded.
"""
from pymongo.errors import DuplicateKeyError, OperationFailure

from _backups import IS_CONTROL
from _cluster import Cluster, run
from _survivor import Survivor


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        invoices = client.freight.invoices
        invoices.insert_many({"_id": number, "number": "A"} for number in range(2))
        with Survivor(cluster):
            invoices.delete_one({"_id": 1})
            invoices.create_index("number", unique=True)
            if not IS_CONTROL:
                client.admin.command("shardCollection", "freight.invoices", key={"number": 1}, unique=True)
        invoices.delete_one({"_id": 1})
        try:
            invoices.drop_index("number_1")
            invoices.create_index("number", unique=True)
            invoices.insert_one({"number": "B"})
        except OperationFailure as error:
            return True, f"the manual's remedy fails with {error.code}"
        try:
            invoices.insert_one({"number": "B"})
        except DuplicateKeyError:
            return False, "the index is made again, and holds"
        return True, "the new index let a duplicate in"


run(finding)
