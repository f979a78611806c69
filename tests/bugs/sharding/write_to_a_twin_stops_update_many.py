"""Two matches of an `updateMany` share an `_id`, and another client writes one of them meanwhile, leaving its shard key alone. The
`updateMany` fails with code 175. It has by then updated other documents, but its reply says `n: 0, nModified: 0`. An `$inc` can
then be neither repeated nor undone.

docs/reference/guarantees.md admits the error, but not the counts.

Cause: a document that has been written since the scan is sought again by `_id` alone, and crates/router/src/write/many.rs `follow`
gives up on finding two. `ManyWrite::run` drops its `total` with any error."""
import time
from concurrent.futures import ThreadPoolExecutor

from pymongo.errors import DuplicateKeyError

from _cluster import Cluster, run, shard_by_range


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        client = cluster.client()
        db = client.freight
        shard_by_range(client, "freight.invoices", "customer", 1)
        db.invoices.insert_one({"_id": 0, "customer": 0})
        try:
            db.invoices.insert_one({"_id": 0, "customer": 1})
        except DuplicateKeyError:
            return False, "a second document with the same _id was refused"

        # The transaction only makes sure that the write falls between the scan and the statement.
        with client.start_session() as session, session.start_transaction():
            db.invoices.update_one({"_id": 0, "customer": 1}, {"$set": {"paid": True}}, session=session)
            statement = {"q": {}, "u": {"$inc": {"reminders": 1}}, "multi": True}
            updating = ThreadPoolExecutor().submit(db.command, "update", "invoices", updates=[statement])
            deadline = time.monotonic() + 30
            while not db.invoices.count_documents({"customer": 0, "reminders": 1}):
                assert time.monotonic() < deadline, "the updateMany did not begin"
                time.sleep(0.02)
        reply = updating.result()
        codes, changed = [error["code"] for error in reply.get("writeErrors", [])], db.invoices.count_documents({"reminders": 1})
        return bool(codes) or changed != 2, f"updateMany gave errors {codes} and n: {reply['n']}, having changed {changed} of 2 documents"


run(finding)
