"""A retryable update fails, and changes nothing. Its collection is dropped, and a retry gets the same error. Its status is then `committed`.

Cause: the retry left a miss in every group. The error outranked those, but each had already counted its miss as a statement
that was applied (see `leave_receipts` in crates/router/src/write/missing.rs)."""
from _by_hand import Session, is_applied
from _cluster import Cluster, run


def status_after_retry(cluster, db, name, drops):
    db[name].insert_one({"_id": 1, "count": "many"})
    session, command = Session(cluster), {"update": name, "updates": [{"q": {"_id": 1}, "u": {"$inc": {"count": 1}}}]}
    first = session.numbered(0, db.name, command)
    if drops:
        db[name].drop()
    retry = session.numbered(0, db.name, command)
    if is_applied(first) or retry.get("writeErrors") != first["writeErrors"]:
        raise RuntimeError(f"the copies did not both fail: {first}, {retry}")
    return session.status(0)


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        db = cluster.client().freight
        if (control := status_after_retry(cluster, db, "crates", drops=False)) != "aborted":
            raise RuntimeError(f"the control is {control}")
        status = status_after_retry(cluster, db, "pallets", drops=True)
        return status == "committed", f"the status of a write that failed is {status}"


run(finding)
