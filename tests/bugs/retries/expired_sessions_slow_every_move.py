"""A move of one document takes longer with every session that its group has ever seen, long after those have expired (60 to 90
minutes, here a few seconds). The time has no bound.

Cause: the row of an expired session that had receipts is never deleted, and the first move to a group in each half hour sends them
all (crates/shard/src/live_sessions.rs; journal/bugs/retries/bug-expired_retry_applies_twice.md)."""
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from bson import Binary, Int64

from _by_hand import is_applied
from _cluster import Cluster, run, shard_by_range
from _logins import Wire
from _outages import through

SPEEDUP = 900
HALF_HOUR_S = 30 * 60 / SPEEDUP
CONNECTIONS, SESSIONS_EACH = 50, 400
SLOWDOWN_MAX, NOISE_S = 3, 0.1


def write_in_new_sessions(cluster, first):
    wire, gossip = Wire(cluster), {}
    for key in range(first, first + SESSIONS_EACH):
        session = {"lsid": {"id": Binary.from_uuid(uuid.uuid4())}, "txnNumber": Int64(1)}
        reply = wire.command({"insert": "invoices", "documents": [{"_id": key}], **session, **gossip, "$db": "freight"})
        assert is_applied(reply), reply
        gossip = {"$clusterTime": reply["$clusterTime"]}


def quickest_move(client):
    """Of the range that holds one document, there and back."""
    times = []
    for group in ("g1", "g0"):
        time.sleep(1.1 * HALF_HOUR_S)
        began = time.monotonic()
        client.admin.command("moveChunk", "freight.pallets", find={"_id": 0}, to=group)
        times.append(time.monotonic() - began)
    return min(times)


def finding():
    with Cluster(groups=2, cache_mib=128, test_commands="true", test_expiry_speedup=SPEEDUP, history_s=9000) as cluster:
        cluster.tls, client = False, through(cluster, 0, retryWrites=False)
        shard_by_range(client, "freight.pallets", "_id", 1)
        shard_by_range(client, "freight.invoices", "_id", CONNECTIONS * SESSIONS_EACH)
        client.freight.pallets.insert_one({"_id": 0})
        before = quickest_move(client)
        with ThreadPoolExecutor(CONNECTIONS) as pool:
            list(pool.map(lambda n: write_in_new_sessions(cluster, n * SESSIONS_EACH), range(CONNECTIONS)))
        time.sleep(3 * HALF_HOUR_S)
        after = quickest_move(client)
        line = f"a move of one document took {before:.2f} s, and {after:.2f} s after {CONNECTIONS * SESSIONS_EACH} sessions had expired"
        return after > SLOWDOWN_MAX * before + NOISE_S, line


run(finding)
