"""Small, valid shapes that release 0.3.0 indexed now pass the limit on work (146), so an upgrade strands them, and no backup can be restored.

One is a polygon of 308 vertices whose 100 holes meet at a point. The other is a line of 1,000 vertices that goes to and fro along the equator.
Once this build has the old one's store, a `$set` of any other field of theirs fails. So do `$near` over their collection, `validate` and the move
of their range. `waybill backup` exits 1, and `waybill restore` refuses the whole backup. They can only be deleted.

WAYBILL_OLD names the old build, which then stores them. Without it this build is asked to, and refuses for the same reason.

Promises broken: P80 and P128 (docs/develop/special-indexes.md allows about 50,000 vertices), and P122.

Cause: `check_edge` in crates/document/src/geo/polygon.rs charges 72,000 for each pair of rings that share a vertex, and `Probe::crossing` in
path.rs up to 24,000 for each edge in line with a cell's side. Neither is bounded by what the old build charged, and the keys of a stored document
are made again, within the budget, for an update, a move and a restore."""
import contextlib
import math
import os
from pathlib import Path

from _cluster import BINARY, Cluster, Launcher, run
from _plans import IS_CONTROL, is_refused


def circle(vertices, radius):
    return [[3 + radius * math.cos(math.tau * at / vertices), 3 + radius * math.sin(math.tau * at / vertices)] for at in range(vertices)]


def shapes():
    rim = circle(20 if IS_CONTROL else 200, 1)
    rings = [circle(8, 3), *([[3, 3], *rim[at:at + 2]] for at in range(0, len(rim), 2))]
    stops = [[1 + 10 * (at % 2) + at / 1e5, 1 if IS_CONTROL else 0] for at in range(1000)]
    return [{"type": "Polygon", "coordinates": [ring + ring[:1] for ring in rings]}, {"type": "LineString", "coordinates": stops}]


def finding():
    cluster, old = Cluster(groups=1), os.environ.get("WAYBILL_OLD")
    Launcher.__init__(cluster, old or BINARY, Path(cluster.dir))
    with cluster:
        with contextlib.closing(cluster.client()) as client:
            zones = client.freight.zones
            zones.create_index([("area", "2dsphere")])
            refused = [f"insert of the {it['type']}" for it in shapes() if is_refused(lambda: zones.insert_one({"_id": it["type"], "area": it}))]
        if old:
            cluster.down()
            Launcher.__init__(cluster, BINARY, Path(cluster.dir))
            cluster.launch(cluster.port, 1, cluster.settings)
        zones = cluster.client().freight.zones
        refused += [f"update of the {id}" for id in zones.distinct("_id") if is_refused(lambda: zones.update_one({"_id": id}, {"$set": {"name": "x"}}))]
        return bool(refused), f"refused: {', '.join(refused) or 'nothing'}"


run(finding)
