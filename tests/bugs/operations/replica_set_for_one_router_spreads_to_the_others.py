"""`cluster restart router-2 --set replica_set=...` gives that address to every router, so the next rolling restart cuts ordinary applications off for good.

The setting's help says "give one router its own address", and the operator does that with the third of three. An application uses the other two. All is well until
those are next restarted, in good order and with no flags. Each comes back posing as the replica set too, and names the third router as itself. The driver drops
both from its topology, and has no server left: every request fails until the application is restarted.

Promise broken: P125, that a rolling restart gives no error to applications that name two routers.

Cause: crates/waybill/src/cluster/restart.rs saves each `--set` for all processes, whichever are named, and no router checks that the address in `replica_set` is its own."""
from _cluster import Cluster, ClusterError, require, run
from _streams import IS_CONTROL, outcome


class ThreeRouters(Cluster):
    def launch(self, port, groups, settings):
        super().launch(port, groups, settings, routers=3)


def finding():
    with ThreeRouters(groups=1, cache_mib=64, drain_s=2) as cluster:
        names = [router["name"] for router in cluster.routers()]
        try:
            cluster.cli("restart", names[2], *([] if IS_CONTROL else [f"--set=replica_set=rs0/127.0.0.1:{cluster.port + 2}"]))
        except ClusterError as error:
            if "replica_set" not in str(error).rpartition(f":{cluster.port + 2}: ")[2]:
                raise
            return False, "the setting was refused"
        cluster.uri = f"mongodb://127.0.0.1:{cluster.port},127.0.0.1:{cluster.port + 1}/"
        client = cluster.client(serverSelectionTimeoutMS=8000, heartbeatFrequencyMS=500)
        client.freight.pallets.insert_one({})
        require(lambda: len(client.nodes) == 2, "the driver to know both ordinary routers")
        cluster.cli("restart", *names[:2])
        written = outcome(lambda: client.freight.pallets.insert_one({}))
        if isinstance(written, Exception):
            return True, f"after a plain restart of the application's two routers, with both up again, it gets: {str(written)[:170]}"
        return False, "the application still writes after a restart of its two routers"


run(finding)
