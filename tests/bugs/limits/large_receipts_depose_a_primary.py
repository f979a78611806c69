"""A user with readWrite on one database sends retryable `findAndModify` commands that each return the same large document, each in a session
of its own. Then it deposes the primary by renaming one empty collection over another.

That is against docs/reference/guarantees.md, 5: "Work on a primary is done in slices, so that large requests do not depose it."

Cause: a session's row holds its last receipt, and so that document. A rename has the target's group list its sessions, and one turn read up to 2,000
such rows, whatever their size (`sessions_from` in crates/shard/src/live_sessions.rs)."""
import contextlib
import itertools
import uuid

from bson import Binary, Int64

from _cluster import run
from _logins import GuardedCluster, Wire, attempt

SESSIONS, DOCUMENT_BYTES = 1000, 15 << 20


def finding():
    with GuardedCluster(groups=2) as cluster:
        tenant = cluster.user("tenant", "readWrite@tenant", seconds=60).tenant
        tenant.large.insert_one({"_id": 0, "filling": bytes(DOCUMENT_BYTES)})
        group_of = lambda name: tenant.command("locate", name, keys=[{"_id": 0}])["groups"][0]
        group, names = group_of("large"), {}
        for number in itertools.takewhile(lambda _: len(names) < 2, range(100)):
            names[group_of(tenant.create_collection(f"empty{number}").name) == group] = f"empty{number}"
        with contextlib.closing(Wire(cluster, "tenant")) as wire:
            for _ in range(SESSIONS):
                session = {"lsid": {"id": Binary.from_uuid(uuid.uuid4())}, "txnNumber": Int64(1)}
                unchanged = {"findAndModify": "large", "query": {"_id": 0}, "update": {"$unset": {"absent": 1}}}
                if not (reply := wire.command({**unchanged, **session, "$db": "tenant"}))["ok"]:
                    raise RuntimeError(f"a write failed: {reply}")
        before = cluster.term(group)
        renamed = attempt(lambda: tenant[names[False]].rename(names[True], dropTarget=True))
        elections = cluster.term(group) - before
        if isinstance(renamed, Exception) and not elections:
            raise renamed
        return elections > 0, f"{elections} elections while a collection was renamed"


run(finding)
