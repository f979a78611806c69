"""After old disks have been vouched for, a consumer's token is accepted, and its stream silently misses both the loss and new acknowledged writes.

The catalog and g0 share their machines, whose disks are imaged. Later a router's clock is ten minutes fast for a while, so cluster time runs ahead of the wall clock.
A consumer follows `pallets`, sees "lost", and saves its token. The machines fail; two come back on the images, and the operator vouches for them. Cluster time resumes
beneath the token. The consumer restarts and resumes. It should get error 286. Instead its stream opens, shows none of the writes that are acknowledged until cluster time
has caught up with the token, and then goes on as if nothing had happened. If time was ahead before the images were made, the gap is about as long as they are old.

Promises broken: P97, "History that is gone is error 286, never a gap. That includes the history of a group ... whose disk was vouched for"; P94.

Cause: `turn_on` in crates/shard/src/serve/changes.rs begins a vouched group's history at its clock or the router's, and `first_token` in crates/router/src/read/watch/mod.rs
refuses only tokens beneath that. It relies on some process remembering the latest cluster time. A token names the catalog's incarnation, but not its era.

It needs libfaketime."""
import contextlib
import os
import shutil

from _cluster import Cluster, ClusterError, require, run
from _fast_clocks import restart_ahead
from _members import await_caught_up, kill, latest
from _outages import through
from _streams import IS_CONTROL, drain, outcome


def is_vouched(cluster, node):
    with contextlib.suppress(ClusterError):
        cluster.cli("vouch", node["name"], "--accept-data-loss")
        return True
    return latest(cluster, node)["state"] in ("primary", "backup")


def start(cluster, processes):
    for process in processes:
        cluster.cli("start", process["name"])


def resume(pallets, token):
    """How many of 20 new inserts the stream shows."""
    with pallets.watch(resume_after=token) as stream:
        pallets.insert_many({"_id": id} for id in range(20))
        return len(drain(stream, 3))


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        routers, nodes = cluster.routers(), cluster.nodes("catalog") + cluster.nodes("g0")
        restored = nodes[:2] + nodes[3:5]
        with through(cluster) as client:
            client.freight.pallets.watch().close()
            client.freight.pallets.insert_one({"_id": "kept"})
        kill(cluster, *nodes, *routers)
        for node in restored:
            shutil.copytree(node["data_dir"], os.path.join(cluster.temp, node["name"]))
        start(cluster, nodes + routers)
        await_caught_up(cluster, *nodes)
        if not IS_CONTROL:
            restart_ahead(cluster, cluster.routers()[0], {"FAKETIME": "+600s"})
        with through(cluster) as client, client.freight.pallets.watch() as stream:
            client.freight.pallets.insert_one({"_id": "lost"})
            event = stream.next()

        kill(cluster, *nodes, *routers)
        for node in restored:
            shutil.rmtree(node["data_dir"])
            shutil.copytree(os.path.join(cluster.temp, node["name"]), node["data_dir"])
            os.remove(node["mark_file"])
        start(cluster, restored)
        for node in restored:
            require(lambda node=node: is_vouched(cluster, node), "a restored member to be vouched for")
        await_caught_up(cluster, *restored)
        start(cluster, routers)

        pallets = through(cluster).freight.pallets
        found = pallets.database.command("find", "pallets")
        assert found["cursor"]["firstBatch"] == [{"_id": "kept"}], found
        result = outcome(lambda: resume(pallets, event["_id"]))
        if getattr(result, "code", None) == 286:
            return False, "the token got error 286"
        assert not isinstance(result, Exception), result
        return True, f"a token from after a write that was lost got no error, and its stream showed {result} of 20 writes acknowledged since it opened"


run(finding)
