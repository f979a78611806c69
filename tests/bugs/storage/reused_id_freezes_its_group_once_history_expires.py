"""A document that is inserted and deleted over and over under one `_id` freezes its whole group, `history_s` later. No fault is needed.

That is a lock or a lease, and also what `waybill migrate` does to any busy document in its target. Once the deletions pass the horizon, the
`store-writer` thread of all three members fills a core, the primary hands over ("a secondary would serve better") to members that are as stuck, and
unrelated reads and writes wait. `history_s` is lowered here only to save five minutes; HISTORY_S=300 runs it with the default.

Promises broken: the fifth in spirit (no group is out for over 10 s), with no failure at all.

Likely cause: `remove_deleted` in crates/shard/src/jobs/upkeep.rs logs one `DeleteVersions` for each deletion, and for each of those `translate` in
crates/rocks/src/translate.rs scans all of the document's older versions, stepping over the tombstones of the ones before. That is quadratic."""
import os
import time

from pymongo import DeleteOne, InsertOne

from _cluster import Cluster, run

HISTORY_S, ROUNDS = int(os.environ.get("HISTORY_S", 20)), int(os.environ.get("ROUNDS", 20_000))
IS_CONTROL = bool(os.environ.get("CONTROL"))  # The same work, with a new `_id` each time.


def finding():
    with Cluster(groups=1, history_s=HISTORY_S) as cluster:
        db = cluster.client().freight
        db.pallets.insert_one({"_id": 1, "moves": 0})
        terms = lambda: max(it.get("term") or 0 for it in cluster.status()["processes"] if it.get("group") == "g0")
        term, began = terms(), time.monotonic()
        for batch in range(0, ROUNDS, 500):
            names = [f"dock-{n}" if IS_CONTROL else "dock-7" for n in range(batch, batch + 500)]
            db.locks.bulk_write([write for name in names for write in (InsertOne({"_id": name}), DeleteOne({"_id": name}))])
        took, end = time.monotonic() - began, time.monotonic() + HISTORY_S + 40
        waits = []
        while time.monotonic() < end:
            began = time.monotonic()
            try:
                db.pallets.update_one({"_id": 1}, {"$inc": {"moves": 1}})
            except Exception as error:
                print("the update failed:", str(error)[:120])
            waits.append(time.monotonic() - began)
            time.sleep(0.05)
        stuck, elections = sum(wait for wait in waits if wait > 1), terms() - term
        return max(waits) > 3 or stuck > 10, (f"after {ROUNDS} inserts and deletes in {took:.0f} s, an update in another collection waited up to "
                                              f"{max(waits):.1f} s ({stuck:.0f} s in all), and the group had {elections} elections")


run(finding)
