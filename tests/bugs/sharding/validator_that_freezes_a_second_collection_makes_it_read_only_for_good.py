"""An application freezes each past year's sharded collection with the validator `{$expr: false}`, strict and with the action `error`. Nobody changes a shard key.
The first year behaves as in MongoDB and 0.5.0. The second silently becomes read-only: deletions and writes that bypass validation fail, and nothing expires.
It stays so after `validationLevel: "off"`, and from then on even after the validator has been removed.

Promises broken: validators behave as in MongoDB; a TTL index expires documents; programs of 0.5.0 keep working.

Cause: `read_only_asked` (crates/router/src/ddl/collections.rs) takes any sharded collection of the database with that validator for a copy of this one.
`is_read_only_after` (crates/catalog/src/read_only.rs) clears the flag only if a validator is given while all three options are still as they were.

With CONTROL=1 the first year is not frozen."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

IS_CONTROL = os.environ.get("CONTROL") == "1"
FROZEN = {"validator": {"$expr": False}, "validationLevel": "strict", "validationAction": "error"}


def finding() -> tuple[bool, str]:
    with Cluster(groups=2, cache_mib=64) as cluster:
        client, refused = cluster.client(), []
        db = client.freight
        for name in ("invoices_2025", "invoices_2026"):
            client.admin.command("shardCollection", f"freight.{name}", key={"_id": 1})
            db[name].insert_many({"_id": number} for number in range(5))
            if not (IS_CONTROL and name == "invoices_2025"):
                db.command("collMod", name, **FROZEN)
        invoices = db.invoices_2026

        def attempt(what, write) -> None:
            try:
                write()
            except OperationFailure as error:
                refused.append(f"{what} ({error.code})")

        attempt("a deletion", lambda: invoices.delete_one({"_id": 0}))
        attempt("an insert that bypasses validation", lambda: invoices.insert_one({}, bypass_document_validation=True))
        db.command("collMod", invoices.name, validationLevel="off")
        attempt("an insert with validation off", lambda: invoices.insert_one({}))
        db.command("collMod", invoices.name, validator={})
        attempt("an insert with no validator", lambda: invoices.insert_one({}))
    return bool(refused), f"a collection that was only given a validator refused: {', '.join(refused) or 'nothing'}"


run(finding)
