"""`waybill import --drop` through a router with `replica_set` takes a collection's shard key and zones away, and exits 0 with nothing said.

Customs documents of the EU must stay in g1, and those of the US in g0. One router has `replica_set`, for a framework that needs it. An operator with every right
exports the database and imports it again, with that framework's connection string. Through the other router this is refused: "has zones, which --drop would lose".
Through this one the collection comes back unsharded, although the export has its key, with no zone, and with both regions' documents in one group.

Promises broken: P68, that zoned ranges stay in their zone's groups; P115, that export and import keep every shard key.

Cause: `Topology::discover` in crates/client/src/topology.rs calls a deployment sharded only if `hello` has `msg: "isdbgrid"`, which such a router leaves out.
`Definition::shard` and `Replacement::prepare` in crates/backup then skip the shard key and the check of zones, as they would for a MongoDB replica set."""
import os

from _backups import IS_CONTROL, waybill
from _cluster import Cluster, run
from _outages import through
from _replica_set import fill_zones, placement, posing_router


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, posing_router(cluster) as posing:
        ordinary = f"mongodb://127.0.0.1:{cluster.port}/"
        client, dump = through(cluster), os.path.join(cluster.temp, "dump")
        fill_zones(client)
        before = placement(client)
        assert before == ({"g0": 40, "g1": 60}, {"region": 1}, 2), before
        waybill("export", "--uri", ordinary, "--db", "freight", "--out", dump).check_returncode()
        done = waybill("import", "--uri", ordinary if IS_CONTROL else posing, "--drop", "--from", dump)
        print(done.stdout)
        after = placement(client)
        return after != before, f"the import exited {done.returncode}; documents by group, the shard key and zone ranges were {before} and are {after}"


run(finding)
