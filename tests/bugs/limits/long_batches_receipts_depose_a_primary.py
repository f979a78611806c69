"""A user with readWrite on one database deposes primaries, the catalog's too, with commands of 200 bytes. It first sends a few retryable batches
of 100,000 deletes to a missing collection, each in a session of its own, and then repeats their first statements on many connections.

That is against docs/reference/guarantees.md, 5: "Work on a primary is done in slices, so that large requests do not depose it."

Cause: those sessions do not all fit in the cache, so each request reads all of its session's receipts again (`Session::load` in
crates/shard/src/sessions.rs). That is not counted as effort, so the primary serves dozens of them before it sees to its backups."""
import contextlib
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from bson import Binary, Int64

from _cluster import run
from _logins import GuardedCluster, Wire, longest_wait

SESSIONS, STATEMENTS, CONNECTIONS, SECONDS = 24, 100_000, 240, 15
GROUPS = ("catalog", "g0")


def deletes(lsid, count):
    statements = [{"q": {"_id": 0}, "limit": 1}] * count
    return {"delete": "missing", "deletes": statements, "lsid": lsid, "txnNumber": Int64(1), "$db": "tenant"}


def finding():
    with GuardedCluster() as cluster:
        cluster.user("tenant", "readWrite@tenant")
        other = cluster.user("other", "readWrite@other", router=1).other
        other.pallets.insert_one({})
        sessions = [{"id": Binary.from_uuid(uuid.uuid4())} for _ in range(SESSIONS)]
        terms = lambda: [cluster.term(group) for group in GROUPS]

        def leave_receipts(lsid):
            with contextlib.closing(Wire(cluster, "tenant", seconds=200)) as wire:
                if not (reply := wire.command(deletes(lsid, STATEMENTS)))["ok"]:
                    raise RuntimeError(f"a batch failed: {reply}")

        def repeat(place):
            while time.monotonic() < until:
                wires[place].command(deletes(sessions[place % SESSIONS], 1))

        with ThreadPoolExecutor(6) as pool:
            list(pool.map(leave_receipts, sessions))
        wires = [Wire(cluster, "tenant") for _ in range(CONNECTIONS)]
        before, until = terms(), time.monotonic() + SECONDS
        with ThreadPoolExecutor(CONNECTIONS) as pool:
            repeats = pool.map(repeat, range(CONNECTIONS))
            waited = longest_wait(lambda: other.pallets.update_one({}, {"$inc": {"n": 1}}), SECONDS)
            list(repeats)
        elections = {group: now - then for group, then, now in zip(GROUPS, before, terms())}
        return any(elections.values()), f"elections in {SECONDS} s: {elections}; another user's write waited {waited:.1f} s at most"


run(finding)
