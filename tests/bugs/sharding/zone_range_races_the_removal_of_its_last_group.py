"""`updateZoneKeyRange` and `removeShardFromZone` of the zone's only group both succeed when they race, which leaves a range in a zone that has no group.

In either order, the second is refused: with 177 or with 163.

Promise: "The last group of a zone in use is refused" (docs/operate/key-zones.md).

Cause: `leave_key_zone` (router/src/ddl/key_zones.rs) lists the collections and then pulls the zone with no condition, and `set_zone_range` reads the groups only before it
stores the range. The claims of ddl/leaving.rs order removals only among themselves.

With CONTROL=1 the two are sent one after the other.
"""
from concurrent.futures import ThreadPoolExecutor

from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _reshape import IS_CONTROL

TRIES = 40


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
        admin = cluster.client().admin

        def succeeds(command):
            try:
                return bool(admin.command(command))
            except OperationFailure:
                return False

        both = 0
        for number in range(TRIES):
            zone = f"region-{number}"
            admin.command("addShardToZone", "g1", zone=zone)
            use = {"updateZoneKeyRange": "freight.parcels", "min": {"region": number}, "max": {"region": number + 1}, "zone": zone}
            both += all(list(pool.map(succeeds, [{"removeShardFromZone": "g1", "zone": zone}, use])))
        return both > 0, f"both commands succeeded in {both} of {TRIES} tries"


run(finding)
