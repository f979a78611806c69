"""A user with readWrite on one database sends retryable `findAndModify` commands that each return the same large document, each in a session
of its own, and then a small write in each session to another group. A move from that group to the first then deposes the first's primary,
or fills its memory.

That is against docs/reference/guarantees.md, 5: "Work on a primary is done in slices, so that large requests do not depose it."

Cause: the recipient read every session that a parcel named, with its receipts, and stored it again, in one turn
(`store_parcel` in crates/shard/src/moves/import.rs)."""
import contextlib
import uuid

from bson import Binary, Int64

from _cluster import run
from _logins import GuardedCluster, Wire, attempt

SESSIONS, DOCUMENT_BYTES = 200, 15 << 20


def finding():
    with GuardedCluster(groups=2) as cluster:
        tenant = cluster.user("tenant", "readWrite@tenant").tenant
        tenant.large.insert_one({"_id": 0, "filling": bytes(DOCUMENT_BYTES)})
        group = tenant.command("locate", "large", keys=[{"_id": 0}])["groups"][0]
        admin = cluster.login("admin", seconds=200).admin
        move = lambda to: admin.command("moveChunk", "tenant.pallets", find={"_id": 0}, to=to)
        admin.command("balancerStop")
        admin.command("shardCollection", "tenant.pallets", key={"_id": 1})
        move("g1" if group == "g0" else "g0")
        with contextlib.closing(Wire(cluster, "tenant")) as wire:
            for _ in range(SESSIONS):
                session = {"lsid": {"id": Binary.from_uuid(uuid.uuid4())}, "$db": "tenant"}
                for number, name in enumerate(("large", "pallets"), 1):
                    unchanged = {"findAndModify": name, "query": {"_id": 0}, "update": {"$unset": {"absent": 1}}}
                    if not (reply := wire.command({**unchanged, **session, "txnNumber": Int64(number)}))["ok"]:
                        raise RuntimeError(f"a write failed: {reply}")
        before = cluster.term(group)
        moved = attempt(lambda: move(group))
        if cluster.outgrew_limit:
            return True, "the cluster outgrew its limit on memory while an empty range was moved"
        elections = cluster.term(group) - before
        if isinstance(moved, Exception) and not elections:
            raise moved
        return elections > 0, f"{elections} elections while an empty range was moved"


run(finding)
