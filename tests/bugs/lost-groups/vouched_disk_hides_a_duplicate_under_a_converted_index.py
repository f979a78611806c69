"""While a member is down, a duplicate is deleted and `collMod` makes an index unique. Once that member is vouched for, queries by the index miss a document.

The disk has both documents. A scan finds two, and a repeated query by the index finds one. Writes go on, and nothing is logged. 0.4.0 does the same.

Promise: an index never changes an answer, and a group whose old documents break a unique index refuses writes (docs/operate/runbooks.md).

Cause: `redefine` (crates/shard/src/serve/define.rs) keeps an index's state by its id. The index was ready, so it is taken for unique with no trial.

With CONTROL=1 the duplicate is deleted before the member goes down, and the group must take writes.
"""
from pymongo.errors import OperationFailure

from _backups import IS_CONTROL
from _cluster import Cluster, run
from _survivor import Survivor


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        invoices = cluster.client().freight.invoices
        invoices.insert_many({"_id": number, "number": "A"} for number in range(1 if IS_CONTROL else 2))
        invoices.create_index("number")
        with Survivor(cluster):
            invoices.delete_one({"_id": 1})
            invoices.database.command("collMod", "invoices", index={"name": "number_1", "unique": True})
        try:
            code = invoices.insert_one({"number": "B"}) and None
        except OperationFailure as error:
            code = error.code
        scanned = sum(invoice["number"] == "A" for invoice in invoices.find())
        # The group remembers a unique key's holder only once the key has been sought.
        counted = min(len(list(invoices.find({"number": "A"}))) for _ in range(20))
        return counted != scanned or code != (None if IS_CONTROL else 276), f"a scan finds {scanned}, a query by the index {counted}, and an insert's error is {code}"


run(finding)
