"""Before `finalize`, a border of 20,000 vertices is put in one collection's validator, and in another's partial index. The upgrade is then undone.

0.3.0 cannot parse either filter. Every insert into both collections fails with error 146, as do deletions under the index, and every backup of
the cluster exits 1. A list of 20,000 prices, half of them decimals, does the same. With CONTROL=1 the border has 5,000 vertices.

Promise broken: P122 (docs/operate/upgrading.md): until `finalize`, "nothing is stored or sent that the older build could not read".

Cause: `VersionGate::LARGE_SHAPES` is asked only for a document's index keys. A stored filter is parsed as a query, for which `polygon`, in
crates/document/src/geo/geojson.rs, notes no `former_work`, and neither `create`, `collMod` nor `createIndexes` asks what format 30 would charge.
It is a variation of `undone_upgrade_leaves_a_polygon_that_stops_queries_and_backups`. 0.3.0 alone refuses both definitions.
No build runs beside 0.3.0 any more, so the old release here is the last, which WAYBILL_LAST names."""
import math
import os
import subprocess

from pymongo.errors import OperationFailure

from _backups import IS_CONTROL
from _cluster import run
from _upgrades import LAST, last_cluster

VERTICES = 5_000 if IS_CONTROL else 20_000


def outcome(action, *arguments, **options):
    try:
        action(*arguments, **options)
        return "ok"
    except OperationFailure as error:
        return error.code


def finding():
    ring = [[10 + 5 * math.cos(math.tau * n / VERTICES), 50 + 5 * math.sin(math.tau * n / VERTICES)] for n in range(VERTICES)]
    inside = {"place": {"$geoWithin": {"$geometry": {"type": "Polygon", "coordinates": [ring + ring[:1]]}}}}
    with last_cluster(groups=1, cache_mib=64, drain_s=1) as cluster:
        cluster.cli("restart")
        with cluster.client() as client:
            made = [outcome(client.freight.create_collection, "depots", validator=inside)]
            made.append(outcome(client.freight.trucks.create_index, "plate", partialFilterExpression=inside))
        cluster.binary = LAST
        cluster.cli("restart")
        with cluster.client() as client:
            point = {"type": "Point", "coordinates": [10, 50]}
            inserts = [outcome(client.freight[name].insert_one, {"place": point}) for name in ("depots", "trucks")]
        taken = subprocess.run([LAST, "backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, "backup")], capture_output=True, timeout=60)
        line = f"the validator and the index gave {made}; after going back, inserts give {inserts}, and a backup exits {taken.returncode}"
        return inserts != ["ok", "ok"] or taken.returncode != 0, line


run(finding)
