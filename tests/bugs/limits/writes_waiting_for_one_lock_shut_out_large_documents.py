"""While three dozen updates of 4 MB wait for one locked document, their group takes no document of 10 MB, not even the lock holder's own.

Such a write needs no lock, and would not be parked. It gets error 462 after 30 s. It was answered at once before 58584ab2.
With CONTROL=1 only two dozen updates wait.

Promise broken: "Requests for those documents wait, and no others do" (docs/reference/guarantees.md). docs/reference/limits.md limits only requests "that wait in a primary".

Cause: `reason_to_shed`, in crates/shard/src/admission/mod.rs, asks `has_room_for` of every request as it arrives. With 128 MiB parked, that refuses
all of over 8 MiB, though half of the room is kept "so that the holders' own requests are still let in"."""
import os
import threading
import time

import pymongo

from _cluster import Cluster, run
from _logins import attempt
from _roles import IS_CONTROL

WAITERS, IMAGE, SCAN = 24 if IS_CONTROL else 36, os.urandom(4_000_000), os.urandom(10_000_000)
PATIENCE_S = int(os.environ.get("PATIENCE_S", 8))


def outcome(write):
    with pymongo.timeout(PATIENCE_S):
        answer = attempt(write)
    return getattr(answer, "code", type(answer).__name__) if isinstance(answer, Exception) else "ok"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client(retryWrites=False)
        manifests, scans = client.freight.manifests, client.other.scans
        manifests.insert_one({"_id": 0})
        scans.insert_one({})
        holder = client.start_session()
        holder.start_transaction()
        manifests.update_one({"_id": 0}, {"$set": {"checked": True}}, session=holder)
        for _ in range(WAITERS):
            threading.Thread(target=attempt, args=[lambda: manifests.update_one({"_id": 0}, {"$set": {"image": IMAGE}})], daemon=True).start()
            time.sleep(0.03)
        time.sleep(3)
        other = outcome(lambda: scans.insert_one({"scan": SCAN}))
        own = outcome(lambda: manifests.insert_one({"scan": SCAN}, session=holder))
        return (other, own) != ("ok", "ok"), f"an insert of 10 MB into another database gave {other}, and the lock holder's own {own}"


run(finding)
