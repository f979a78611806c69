"""A source that a planned switch has stopped still acknowledges `updateZoneKeyRange`, which the new cluster never gets.

An application pins each new customer to a region's groups when it signs them up. One signs up between the stop of the source and the moment
when the application is pointed at the new cluster. Its inserts get error 371, so it repeats those there, but the zone's range answers
`ok: 1`. The switch prints "Nothing was lost", and the customer's documents are then stored in the other region. No fault is needed.

The standby has the same hole: it acknowledges the command, where other changes get 371, and the follower undoes it unannounced within 10 s.

Promise: a standby holds the source's key zones, and a planned switch "stops the source's writes for good" and "nothing is lost"
(docs/operate/standby.md), P194. The rule is: "Nothing is acknowledged after the stop that the standby will not get."

Cause: the row of `updateZoneKeyRange` in crates/wire/src/commands/mod.rs says `Own`, though since 344b3822 ranges are the source's.

CONTROL=1 sends the command just before the switch.
"""
import os

import pymongo
from _cluster import Cluster, run
from _standby_following import following
from _standbys import promote


def finding():
    with Cluster(groups=2, cache_mib=64) as source, Cluster(groups=2, port_offset=20, cache_mib=64) as standby:
        near, far = source.client(), standby.client()

        def pin(customer, zone):
            near.admin.command("updateZoneKeyRange", "freight.parcels", min={"customer": customer}, max={"customer": customer + 1}, zone=zone)

        def zones(client):
            return sorted(tag["tag"] for tag in client.config.tags.find({"ns": "freight.parcels"}))

        for client in (near, far):
            client.admin.command("addShardToZone", "g0", zone="us")
            client.admin.command("addShardToZone", "g1", zone="eu")
        pin(1, "us")
        near.admin.command("shardCollection", "freight.parcels", key={"customer": 1})
        with following(source.uri, standby.uri, near, far):
            if is_control := os.environ.get("CONTROL") == "1":
                pin(2, "eu")
            switch = promote(standby, "--planned")
            assert switch.returncode == 0, switch.stderr
        try:
            if not is_control:
                pin(2, "eu")
        except pymongo.errors.OperationFailure as error:
            assert error.code == 371, error
            return False, "the stopped source refused the range"
        return zones(near) != zones(far), (
            f"the range was acknowledged; after {switch.stdout.splitlines()[-1]!r} the source has the zones {zones(near)}, and the new cluster {zones(far)}")


run(finding)
