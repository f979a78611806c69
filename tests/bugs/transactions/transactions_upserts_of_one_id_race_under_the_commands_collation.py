"""Two transactions that upsert one `_id` each insert a document, if it is the command's collation that makes their spellings equal. No fault is needed.

The collection has no default collation, and is not sharded. One transaction upserts `{_id: "ada"}` with a caseless collation, and before it commits another
upserts `{_id: "ADA"}` in the same way. Both commit, and a caseless read by that `_id` finds two accounts. One after the other, or outside transactions, they make one.

Promise broken: P20. docs/reference/guarantees.md says that an upsert in a transaction "needs an `_id` or a unique key to meet its rivals", and these give an `_id`.
It is a kind of write skew, so narrowing that sentence would also do: then delete this script. 0.3.0 has it too.

Cause: a transaction's upsert that goes straight to one group takes no turn. And in `reserve` (crates/router/src/write/upsert_races.rs) a turn is only locked, never written,
so a transaction that waits for it, or comes after it, meets no conflict and still searches its old snapshot.

CONTROL=1 makes that collation the collection's default."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run

CASELESS = {"locale": "en", "strength": 2}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        accounts = client.shop.create_collection("accounts", collation=CASELESS if os.environ.get("CONTROL") else None)

        has_upserted = threading.Event()

        def visit(login, pause):
            def work(session):
                accounts.update_one({"_id": login}, {"$inc": {"visits": 1}}, upsert=True, collation=CASELESS, session=session)
                has_upserted.set()
                time.sleep(pause)

            with client.start_session() as session:
                session.with_transaction(work)

        with ThreadPoolExecutor(1) as pool:
            first = pool.submit(visit, "ada", 1.5)
            assert has_upserted.wait(60)
            visit("ADA", 0)
            first.result()
        found = list(accounts.find({"_id": "ada"}, collation=CASELESS))
        return len(found) > 1, f"after two upserts by _id, that _id finds {found}"


run(finding)
