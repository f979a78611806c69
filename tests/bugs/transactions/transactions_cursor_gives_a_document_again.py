"""A transaction that updates each document as its cursor gives it updates some twice, and commits. No fault is needed.

It goes through 300 invoices with `find({total: {$lt: 500}})`, and adds a surcharge of 300 to each. With no index on `total`, or outside a transaction,
each is charged once. With that index, the cursor meets the invoices again at their new totals, and they are charged a second time.
A loop that gives each document a new hashed shard key met some again with no index at all.
(MongoDB's cursors promise less, and can repeat a document that moves in an index. Waybill lists its one snapshot as a difference.)

Promise broken: P13 and P70 (docs/reference/compatibility.md, docs/develop/indexes.md), that "a cursor reads one snapshot from its first batch to its last", and that
every plan finds the same matches.

Cause: `Scan::ask` in crates/router/src/read/scan/request.rs has each later page read with the transaction's writes as they are by then, and not as they were
when the cursor opened. `ManyWrite::run` in write/many.rs guards `updateMany` against just this."""
import os

from _cluster import Cluster, run

COUNT = 300


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        invoices = client.freight.invoices
        invoices.insert_many({"_id": id, "total": id} for id in range(COUNT))
        if os.environ.get("CONTROL") != "1":
            invoices.create_index("total")

        def charge(session):
            for invoice in invoices.find({"total": {"$lt": 500}}, session=session):
                invoices.update_one({"_id": invoice["_id"]}, {"$inc": {"total": COUNT, "surcharges": 1}}, session=session)

        charge(None)
        assert invoices.count_documents({"surcharges": 1}) == COUNT
        invoices.update_many({}, {"$inc": {"total": -COUNT, "surcharges": -1}})
        with client.start_session() as session:
            session.with_transaction(charge)
        wrong = invoices.count_documents({"surcharges": {"$ne": 1}})
    return wrong > 0, f"{wrong} of {COUNT} invoices were not charged exactly once"


run(finding)
