"""While large writes wait for one document, a group breaks no deadlock and keeps no queue for any other, if the requests are over 1 KiB.

A transaction holds one document, and three dozen updates of 4 MB wait for it. In another database, two transactions then take two documents in opposite orders, with
statements of 2 KB. Their deadlock, which used to be broken in milliseconds, lasts until one fails with error 462 after 30 s. And a plain write of 2 KB to a document
that short transactions keep busy never gets its turn, where it used to take a tenth of a second. No fault is needed.

Promises broken: a write outside a transaction gains priority after 5 s; "Requests for those documents wait, and no others do" (both in docs/reference/guarantees.md).

Cause: once 128 MiB are parked, `finish` in crates/shard/src/schedule/task.rs answers `Overloaded` in place of parking any request of over 1 KiB. Only parked requests
have a place in a lock's queue, or are reviewed for deadlocks and priority (schedule/deadlock.rs), and each copy that the router sends begins afresh.

With CONTROL=1 only two dozen large updates wait."""
import contextlib
import os
import threading
import time

from pymongo.errors import PyMongoError

from _cluster import Cluster, run
from _stress import CONTROL

WAITERS, IMAGE, NOTE, PATIENCE_S = 24 if CONTROL else 36, os.urandom(4_000_000), "x" * 2000, 12


def start(work, *arguments):
    def quietly():
        with contextlib.suppress(PyMongoError):
            work(*arguments)

    thread = threading.Thread(target=quietly, daemon=True)
    thread.start()
    return thread


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        manifests, notes = client.freight.manifests, client.other.notes
        manifests.insert_one({"_id": 0})
        notes.insert_many({"_id": name} for name in ("east", "west", "busy"))
        holder = client.start_session()
        holder.start_transaction()
        manifests.update_one({"_id": 0}, {"$set": {"checked": True}}, session=holder)
        for _ in range(WAITERS):
            start(manifests.update_one, {"_id": 0}, {"$set": {"image": IMAGE}})
            time.sleep(0.03)
        time.sleep(3)
        is_taken = {"east": threading.Event(), "west": threading.Event()}

        def cross(first, second):
            def body(session):
                notes.update_one({"_id": first}, {"$set": {"text": NOTE + first}}, session=session)
                is_taken[first].set()
                is_taken[second].wait()
                notes.update_one({"_id": second}, {"$set": {"text": NOTE + first}}, session=session)

            client.start_session().with_transaction(body)

        def keep_busy():
            def body(session):
                notes.update_one({"_id": "busy"}, {"$set": {"at": time.time()}}, session=session)
                time.sleep(0.05)

            session = client.start_session()
            while True:
                session.with_transaction(body)

        for _ in range(4):
            start(keep_busy)
        time.sleep(0.5)
        crossing = [start(cross, "east", "west"), start(cross, "west", "east")]
        plain = start(notes.update_one, {"_id": "busy"}, {"$set": {"text": NOTE}})
        began = time.monotonic()
        for thread in [*crossing, plain]:
            thread.join(max(0, began + PATIENCE_S - time.monotonic()))
        is_deadlocked, is_starved = all(thread.is_alive() for thread in crossing), plain.is_alive()
        line = f"the deadlock was {'not ' * is_deadlocked}broken, and the plain write had {'not ' * is_starved}ended"
        return is_deadlocked or is_starved, f"after {time.monotonic() - began:.1f} s, {line}"


run(finding)
