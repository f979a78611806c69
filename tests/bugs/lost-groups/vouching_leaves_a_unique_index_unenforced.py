"""After a vouching, a unique index is listed but not enforced, for good, and no later backup can be restored.

While one member is down, an application deletes a duplicate and builds a unique index. The other two disks are lost, and the
operator vouches for that member, as the runbook says. The deletion is given up, which is allowed. But `listIndexes` still shows
the unique index, and from then on any duplicate is acknowledged. Nothing warns of it, and `waybill backup` exits 1.

Promise: accepted unique indexes hold everywhere (docs/develop/sharding.md); a duplicate removes a unique index everywhere (docs/develop/indexes.md).
Vouching excuses only the writes that it gives up (docs/reference/guarantees.md), and these inserts come after it.

Cause: the first request installs the catalog's newer definition (`install_definition` in shard/src/serve/define.rs), and the group
builds the index again. That ends in `Build::Failed`, which `maintained_indexes` skips. The catalog has the index as ready,
so no router ever asks how the build ended.

With CONTROL=1 the member misses nothing before it is vouched for.
"""
import time

from pymongo.errors import OperationFailure

from _backups import IS_CONTROL, waybill
from _cluster import Cluster, run
from _survivor import Survivor


def finding():
    with Cluster(groups=1) as cluster:
        invoices = cluster.client().freight.invoices
        invoices.insert_many([{"_id": 1, "number": "A"}, {"_id": 2, "number": "A"}])
        with Survivor(cluster, is_current=IS_CONTROL):
            invoices.delete_one({"_id": 2})
            invoices.create_index("number", unique=True)
        invoices.find_one()
        time.sleep(5)
        try:
            for _ in range(2):
                invoices.insert_one({"number": "B"})
        except OperationFailure as error:
            assert error.code == (11000 if IS_CONTROL else 276), error
            return not invoices.index_information().get("number_1", {}).get("unique"), f"a new duplicate was refused with {error.code}"
        if not invoices.index_information().get("number_1", {}).get("unique"):
            return True, "the index was dropped, and a new duplicate was acknowledged"
        backup = waybill("backup", "--uri", cluster.uri, "--out", f"{cluster.temp}/backup")
        return True, f"two new invoices with one number were acknowledged under a listed unique index; a backup exits {backup.returncode}"


run(finding)
