"""A plain `$merge` into an empty collection stops half way at a document with a field such as `Invoice No.`. No fault is needed.

Such names come from the headers of imported tables. The document matches nothing, so it is only to be inserted, and MongoDB 8.3 inserts it.
Here the command fails with error 56, and all later batches of results are left out. So it does for an empty name, and for `a` beside `a.b` (40).

Promise broken: P84 (docs/reference/query-language.md), that pipelines give MongoDB's results. No difference is listed.

Cause: `Merge::update` in crates/document/src/pipeline/destination.rs makes `{$set: result}` of each result. `execute_metered` in
crates/shard/src/serve/statement.rs parses that, taking its names for paths, before it knows whether anything matches."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

NAME = "Invoice No" if os.environ.get("CONTROL") == "1" else "Invoice No."
COUNT = 5000


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        db, failure = cluster.client().freight, None
        db.imported.insert_many({"_id": id, NAME if id == 10 else "kg": id} for id in range(COUNT))
        try:
            db.imported.aggregate([{"$merge": "invoices"}])
        except OperationFailure as error:
            failure = error.code
        merged = db.invoices.count_documents({})
    return failure is not None or merged != COUNT, f"$merge into an empty collection stored {merged} of {COUNT} documents; its error was {failure}"


run(finding)
