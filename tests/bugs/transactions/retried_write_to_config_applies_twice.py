"""A retryable write to `config.settings` or `config.collections` is applied each time that it is sent, and is called `aborted`. No fault is needed.

An operator's script stops the balancer, and one collection's balancing, with `update_one`, as `sh.disableBalancing()` does. Every driver sends those
as retryable writes. Both are acknowledged, and take effect, yet `transactionStatus` says `aborted` of each. The operator turns balancing on again,
from another session. A late copy of each first write then arrives, although its ID has been called `aborted`, and turns it off once more.
The control makes the same writes to ordinary collections. Refusing such a write would be fair, though drivers could then not make it.

Promises broken: P32 (docs/reference/guarantees.md), that each statement of a retryable write is applied once, after any delay; P27 and P28, that such a write
is `committed` once a statement has been applied, and that an ID which was called `aborted` never writes.

Cause: `update` in crates/wire/src/commands/writes.rs hands these two names to `balancing::update_settings` and `key_zones::update_collections`,
which write to the catalog directly. It now refuses them in a transaction, but a retryable write's number is still ignored: there is no receipt,
no entry in a ledger, and no look at the fence."""
import os

from bson import Int64
from pymongo.errors import OperationFailure

from _cluster import Cluster, run

IS_CONTROL = os.environ.get("CONTROL") == "1"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        operator = cluster.client()
        operator.admin.command("shardCollection", "freight.pallets", key={"_id": 1})
        database, seen = "freight" if IS_CONTROL else "config", []
        for name, key, field in (("settings", "balancer", "stopped"), ("collections", "freight.pallets", "noBalance")):
            operator.freight[name].insert_one({"_id": key})
            script, collection = cluster.client(), operator[database][name]
            write = {"update": name, "updates": [{"q": {"_id": key}, "u": {"$set": {field: True}}}], "txnNumber": Int64(1)}
            with script.start_session() as session:
                assert script[database].command(dict(write), session=session)["nModified"] == 1
                assert collection.find_one({"_id": key})[field]
                status = operator.admin.command("transactionStatus", sessionId=session.session_id, transactionNumber=Int64(1))["status"]
                collection.update_one({"_id": key}, {"$set": {field: False}})
                assert not collection.find_one({"_id": key}).get(field)
                try:
                    script[database].command(dict(write), session=session)
                except OperationFailure:
                    pass
                seen.append((name, status, bool(collection.find_one({"_id": key}).get(field))))
        line = "; ".join(f"the write to {name} is {status}, and was applied {'twice' if again else 'once'}" for name, status, again in seen)
        return any(status != "committed" or again for _, status, again in seen), line


run(finding)
