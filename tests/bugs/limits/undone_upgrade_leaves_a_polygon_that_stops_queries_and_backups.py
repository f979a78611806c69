"""One polygon that is stored before `finalize` fails place queries and every backup, once the upgrade has been undone.

A cluster of 0.3.0 is restarted into this build, and not finalised. An application stores a polygon of 30,000 vertices under a `2dsphere` index, which 0.3.0 would
have refused. The operator goes back, as the manual allows. The older build cannot parse that document: a query for a point inside it fails with 146,
and `waybill backup` exits 1, since its `restore` would refuse the whole backup.

Promise: P122. Until you finalise, "nothing is stored or sent that the older build could not read" (docs/operate/upgrading.md).

Cause: geometry is now charged differently, so a polygon may have about 50,000 vertices rather than 15,000. The larger limit does not wait for the cluster's version.

With CONTROL=1 the polygon has 5,000 vertices.
No build runs beside 0.3.0 any more, so the old release here is the last, which WAYBILL_LAST names.
"""
import math
import os
import subprocess

from pymongo.errors import OperationFailure

from _cluster import run
from _streams import IS_CONTROL, outcome
from _upgrades import LAST, last_cluster

VERTICES = 5_000 if IS_CONTROL else 30_000


def finding():
    with last_cluster(groups=1, drain_s=1) as cluster:
        cluster.cli("restart")
        areas = cluster.client().freight.areas
        areas.create_index([("shape", "2dsphere")])
        ring = [[10 * math.cos(math.tau * n / VERTICES), 10 * math.sin(math.tau * n / VERTICES)] for n in range(VERTICES)]
        try:
            areas.insert_one({"_id": "customs area", "shape": {"type": "Polygon", "coordinates": [ring + ring[:1]]}})
        except OperationFailure as error:
            return False, f"the polygon is refused until the upgrade is finalised, with {error.code}"
        cluster.binary = LAST
        cluster.cli("restart")
        point = {"$geoIntersects": {"$geometry": {"type": "Point", "coordinates": [1, 1]}}}
        found = outcome(lambda: areas.count_documents({"shape": point}))
        taken = subprocess.run([LAST, "backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, "backup")], capture_output=True, timeout=60)
        return found != 1 or taken.returncode != 0, f"after going back, a backup exits {taken.returncode}, and a query gives: {str(found)[:60]}"


run(finding)
