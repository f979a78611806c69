"""`waybill restore` of any sharded collection can never finish if the first router that it reaches has `replica_set`.

One router has `replica_set`, for a framework that needs it. The operator lists both routers, as the manual advises, that one first. The restore loads everything into
one group, unsharded, and then says "the restore is UNFINISHED; run it again to finish it: ... it has another shard key". Running it again gives the same, and
meanwhile `waybill backup` refuses the cluster.

Promise broken: P106, that a restore reproduces a backup, and resumes.

Cause: `Topology::discover` in crates/client/src/topology.rs calls a deployment sharded only if the first `hello` has `msg: "isdbgrid"`, which such a router leaves
out. `Definition::shard` in crates/backup then does nothing, as it would for a MongoDB replica set."""
import contextlib

from _backups import IS_CONTROL, back_up, last_line, waybill
from _cluster import Cluster, run
from _outages import through
from _replica_set import placement, posing_router


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.nullcontext() if IS_CONTROL else posing_router(cluster):
        client = through(cluster)
        client.admin.command("shardCollection", "freight.customs", key={"_id": "hashed"})
        client.freight.customs.insert_many({"_id": id} for id in range(100))
        backup = back_up(cluster)
        client.freight.customs.drop()
        uri = f"mongodb://127.0.0.1:{cluster.port + 1},127.0.0.1:{cluster.port}/"
        for _ in range(3):
            if (done := waybill("restore", "--uri", uri, "--from", backup)).returncode == 0:
                key = placement(client)[1]
                return key != {"_id": "hashed"}, f"the restore exited 0, and the shard key is {key}"
        return True, f"three runs of the restore failed: {last_line(done)}"


run(finding)
