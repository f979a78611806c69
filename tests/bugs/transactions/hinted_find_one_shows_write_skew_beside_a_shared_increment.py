"""Transactions that all `$inc` one common document show write skew, with no fault: many of them take the same event number.

Each reads a shipment's latest event with `findOne` and a `hint` for the index `{shipment: 1, number: -1}`, increments the shipment's
document "to prevent write skew" as transactions.md advises, and inserts the next event. indexes.md says that matches with no sort come
in the order of the plan, which a hint fixes, so run alone each gets the latest. Run together, most read an event that is no longer the
latest at their commit, and commit all the same. `min`/`max` with `limit(1)`, which need a hint, take the same path.

Breaks P15 (no write skew beside a common write, even by `$inc`) and P16 (as if each ran alone at its commit time).

Cause: `page` in crates/shard/src/serve/read.rs takes any read with `limit == 1` and no sort for one where "any one match will do", and
offers a pin of the document that it found. It does not look at `query.hint`. The router then counts the read as a single document's
(`Hold::Pin`), lets the increment share, and checks at the commit only that this document is unchanged, not that it is still first.
`ReadSet::note_result` (`Hold::Lock`) and `try_share` judge a hinted write in the same way. CONTROL=1 asks for that order by `sort`.
"""
import os
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run

EVENTS = 100
ORDER = {"sort": [("number", -1)]} if os.environ.get("CONTROL") else {"hint": [("shipment", 1), ("number", -1)]}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        db = client.freight
        db.events.create_index([("shipment", 1), ("number", -1)])
        db.events.insert_one({"shipment": 7, "number": 0})
        db.shipments.insert_one({"_id": 7, "events": 0})

        def append(session):
            latest = db.events.find_one({"shipment": 7}, session=session, **ORDER)
            db.shipments.update_one({"_id": 7}, {"$inc": {"events": 1}}, session=session)
            db.events.insert_one({"shipment": 7, "number": latest["number"] + 1}, session=session)

        def transact(_):
            with client.start_session() as session:
                session.with_transaction(append)

        for alone in range(5):
            transact(alone)
        assert len(db.events.distinct("number")) == 6, "run alone, each must read the latest event"
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(transact, range(5, EVENTS)))
        counted, numbers = db.shipments.find_one()["events"], len(db.events.distinct("number")) - 1
    return numbers != counted, f"{counted} transactions incremented one document and committed, and took {numbers} different numbers"


run(finding)
