"""A retryable update is applied, and its status is `committed`. Its collection is dropped, and a retry gets `TransactionTooOld`.

Cause: the question made the other groups refuse the number, and a write to a missing collection needed every group
(see `settle_unplaced` in crates/router/src/write/missing.rs)."""
from _by_hand import Session, is_applied
from _cluster import Cluster, run


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        db = cluster.client().freight
        db.pallets.insert_one({"_id": 1, "count": 0})
        session, command = Session(cluster), {"update": "pallets", "updates": [{"q": {"_id": 1}, "u": {"$inc": {"count": 1}}}]}
        first = session.numbered(0, db.name, command)
        # Through a router that did not run it, which asks every group.
        if not is_applied(first) or (status := session.status(1)) != "committed":
            raise RuntimeError(f"the write did not commit: {first}")
        db.pallets.drop()
        retry = session.numbered(0, db.name, command)
        return retry.get("nModified") != 1, f"the retry of a write that is {status} got {retry.get('codeName') or retry.get('nModified')}"


run(finding)
