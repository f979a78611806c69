"""An aborted transaction's indexes stay for good, if another router used the name between its `create` and its `createIndexes`. No fault is needed.

A transaction creates a collection. A client of the other router reads that name, and finds nothing. The transaction then makes a TTL index
and a unique one. The other client inserts an invoice, and the transaction aborts. Its status is `aborted`, yet both indexes are there:
the unique one refuses other clients' writes, and the TTL one deletes the acknowledged invoice.
The `creates` workload of drills/promises meets this by itself, as "births/indexes".

Promises broken: P23 (docs/reference/guarantees.md), that what `create` and `createIndexes` define never outlives an abort; and so P2 and P1.

Cause: `index_in_transaction` (crates/router/src/ddl/in_transaction.rs) raises the version of a collection that is still provisional. But `probe`
(crates/shard/src/serve/define.rs) answers `Used` to anyone who names an older version (`is_redefined`). So for the router that has cached
the first version `is_unused` is false, and `write_batch` (crates/router/src/write/batch.rs) sends the insert without waiting for the creator.
That write makes the collection exist, with the creator's indexes. Release 0.3.0 does not have it: that question came with 77db188a.

CONTROL=1 leaves out the other client's read."""
import datetime
import os

import pymongo

from _cluster import Cluster, poll, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        creator, other = (pymongo.MongoClient("127.0.0.1", cluster.port + place) for place in range(2))
        invoices = other.freight.invoices
        with creator.start_session() as session:
            session.start_transaction()
            creator.freight.command("create", "invoices", session=session)
            if os.environ.get("CONTROL") != "1":
                assert invoices.find_one() is None
            indexes = [pymongo.IndexModel("issued", expireAfterSeconds=60), pymongo.IndexModel("customer", unique=True)]
            creator.freight.invoices.create_indexes(indexes, session=session)
            invoices.insert_one({"customer": "ada", "issued": datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)})
            session.abort_transaction()

        left = sorted(set(invoices.index_information()) - {"_id_"})
        if not left:
            return False, "the aborted transaction left no index"
        is_gone = poll(lambda: invoices.find_one() is None, 12)
        return True, f"the aborted transaction left {left}" + (", and an acknowledged invoice has expired by it" if is_gone else "")


run(finding)
