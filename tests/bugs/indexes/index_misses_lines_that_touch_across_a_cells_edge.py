"""Two roads end 2 mm apart, on either side of the Greenwich meridian. `$geoIntersects` finds one by the other, until a `2dsphere` index is made.

Shapes within a centimetre touch, but an index looks only in the cells that the query's shape itself enters, and that meridian is an edge of cells.
For two lines this is new with 26a1e994: before it no plan matched them. A yard that ends 2 mm from the road is tried too.

Promises broken: P70, that every plan finds the same matches, and P80.

Cause: `Path::meets_line` in crates/document/src/geo/path.rs allows `TOLERANCE`, and the covering of the query's shape (`Path::touches`) does not.
With CONTROL=1 they end at one point."""
import os

from _cluster import Cluster, run

GAP = 0 if os.environ.get("CONTROL") == "1" else 1.5e-8
ROAD = {"type": "LineString", "coordinates": [[GAP, 51.48], [0.01, 51.48]]}
SOUGHT = [
    {"type": "LineString", "coordinates": [[-GAP, 51.48], [-0.01, 51.48]]},
    {"type": "Polygon", "coordinates": [[[-GAP, 51.48], [-0.01, 51.49], [-0.01, 51.47], [-GAP, 51.48]]]},
]


def finding():
    with Cluster(groups=1) as cluster:
        roads = cluster.client().freight.roads
        roads.insert_one({"way": ROAD})
        count = lambda: {it["type"]: roads.count_documents({"way": {"$geoIntersects": {"$geometry": it}}}) for it in SOUGHT}
        scanned = count()
        roads.create_index([("way", "2dsphere")])
        indexed = count()
        return scanned != indexed, f"a scan finds {scanned}, and the index {indexed}"


run(finding)
