"""After an upgrade is finalised, a time series' new measurements are stored outside their zone, though neither the writer nor the zone has changed.

It is sharded by its whole `metaField`, written as `{region, device}`, and the keys from `{region: "eu"}` to `{region: "ev"}` are kept in g1. The last release
put them there. This build sorts the names, to `{device, region}`, which is in no zone, so they go to g0. `balancerCollectionStatus` finds nothing
out of place. The changelog speaks of filters and stored measurements, and not of zones; nor could any range hold a region now that `device` comes first.

Promises broken: P68 and P69, that zoned documents stay in their zone's groups, and P122.

Cause: `WriteOp::sorted` in crates/router/src/write/op.rs changes the shard key of an existing collection's measurements once `SORTED_SERIES_KEYS`
is open, whatever its ranges and zones. With CONTROL=1 the second name sorts after `region`."""
import datetime
import os

from _cluster import run
from _upgrades import old_cluster, stop_and_start

SECOND = "sensor" if os.environ.get("CONTROL") == "1" else "device"


def finding():
    with old_cluster(groups=2) as cluster:
        client = cluster.client()
        readings = client.fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "source"})
        client.admin.command("addShardToZone", "g1", zone="eu")
        client.admin.command("updateZoneKeyRange", "fleet.readings", min={"source": {"region": "eu"}}, max={"source": {"region": "ev"}}, zone="eu")
        client.admin.command("shardCollection", "fleet.readings", key={"source": 1})
        client.admin.command("balancerStop")
        for region, group in (("eu", "g1"), ("ap", "g0")):
            client.admin.command("moveChunk", "fleet.readings", find={"source": {"region": region}}, to=group)

        def strays_after_writing():
            readings.insert_many({"at": datetime.datetime(2027, 1, 1), "source": {"region": "eu", SECOND: n}} for n in range(10))
            return client.fleet.command("collStats", "readings")["shards"]["g0"]["count"]

        assert strays_after_writing() == 0
        stop_and_start(cluster)
        cluster.cli("finalize")
        strays = strays_after_writing()
        reported = client.admin.command("balancerCollectionStatus", "fleet.readings")["rangesOutOfPlace"]
        return strays > 0, f"{strays} of 10 new measurements of the EU are outside its zone, with {reported} ranges reported out of place"


run(finding)
