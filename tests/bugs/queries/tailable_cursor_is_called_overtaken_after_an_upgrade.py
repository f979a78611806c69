"""After `finalize`, a tailable cursor fails with CappedPositionLost (136), though its collection has never lost a document.

It was opened empty on an upgraded router. An old node took the first insert, and the client asked for more only after `finalize`.
With CONTROL=1 the insert comes after the nodes' restart.

Promises broken: P93 (it "fails if the cap overtakes it"), and P122.

Cause: `Tail::next`, in crates/router/src/read/tail.rs, asks whether the gate is open when it meets the document. It should have been
open when the collection was found empty: an old node's first position may be even.
No build runs beside 0.3.0 any more, so the old release here is the last, which WAYBILL_LAST names."""
import os

import pymongo

from _cluster import run
from _upgrades import last_cluster


def finding():
    with last_cluster(groups=1, cache_mib=64) as cluster:
        cluster.cli("restart", *[router["name"] for router in cluster.routers()])
        freight, nodes = cluster.client().freight, [node["name"] for node in cluster.processes(kind="node")]
        logs = [freight.create_collection(f"log{number}", capped=True, size=1 << 20) for number in range(24)]
        cursors = [log.find(cursor_type=pymongo.CursorType.TAILABLE) for log in logs]
        assert not any(list(cursor) for cursor in cursors)
        steps = [lambda: [log.insert_one({"_id": 1}) for log in logs], lambda: cluster.cli("restart", *nodes)]
        for step in steps[::-1] if os.environ.get("CONTROL") == "1" else steps:
            step()
        cluster.cli("finalize")
        # The driver takes error 136 for the end of a tailable cursor.
        lost = sum(not list(cursor) and not cursor.alive for cursor in cursors)
        return lost > 0, f"{lost} of {len(cursors)} cursors ended without their one document"


run(finding)
