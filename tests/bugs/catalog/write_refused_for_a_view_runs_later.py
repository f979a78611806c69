"""A retryable insert is refused because its name is a view's. The view is dropped, and a late copy of the insert then runs.

Cause: that refusal is the whole command's, and leaves no receipt (`recall_or_create` in crates/router/src/write/missing.rs)."""
from _by_hand import Session
from _cluster import Cluster, run
from _outages import through

NOT_SUPPORTED_ON_VIEW = 166
INSERT = {"insert": "pallets", "documents": [{"_id": 1}]}


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster:
        db = through(cluster, timeoutMS=60_000).freight
        session = Session(cluster)
        session.gossip = {"$clusterTime": db.command("create", "pallets", viewOn="crates", pipeline=[])["$clusterTime"]}
        reply = session.numbered(0, "freight", INSERT)
        assert reply.get("writeErrors", [reply])[0].get("code") == NOT_SUPPORTED_ON_VIEW, reply
        db.pallets.drop()
        session.numbered(0, "freight", INSERT)
        stored = db.pallets.count_documents({})
        return stored > 0, f"the insert was refused, and a late copy stored {stored}"


run(finding)
