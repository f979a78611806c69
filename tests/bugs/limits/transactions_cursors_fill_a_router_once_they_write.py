"""Transactions that each open a cursor of 900 KB and then write use up a router's memory for queries, though its disk is free.

With `query_memory_mib=64`, many of 100 such transactions fail with 146, unlabelled. Before 9bb76267 all
succeeded, since an idle cursor's pages spill. They still do if the transactions write to another collection (CONTROL=1).

Promise broken: P131, and docs/reference/limits.md: pipelines, sorts and idle cursors "begin to spill" at half of their memory.

Cause: `read_to_end` in crates/router/src/read/results.rs leaves the rest in `Aggregation::Finished`. `put_aside` neither counts that in `bytes` nor
reaches it in `spill`, so what the sorter had not written out by itself stays in memory for as long as the cursor is idle."""
import os

import pymongo
from pymongo.errors import OperationFailure

from _cluster import Cluster, run

TRANSACTIONS, PALLETS = 100, 900
WRITTEN = "invoices" if os.environ.get("CONTROL") == "1" else "pallets"


def finding():
    with Cluster(groups=1, query_memory_mib=64) as cluster:
        client = pymongo.MongoClient("127.0.0.1", cluster.port)
        freight, kept, refused = client.freight, [], 0
        freight.pallets.insert_many({"_id": n, "note": "x" * 1000} for n in range(PALLETS))
        freight.invoices.insert_many({"_id": n} for n in range(TRANSACTIONS))
        for number in range(TRANSACTIONS):
            session = client.start_session()
            session.start_transaction()
            kept.append(freight.pallets.find(session=session))
            try:
                next(kept[-1])
                freight[WRITTEN].update_one({"_id": number}, {"$set": {"seen": True}}, session=session)
            except OperationFailure as error:
                assert error.code == 146, error
                refused += 1
        return refused > 0, f"{refused} of {TRANSACTIONS} transactions were refused for want of memory"


run(finding)
