"""A stream that is open while old disks are vouched for gets no error 286. It goes on, and silently misses both the loss and new acknowledged writes.

As in `token_from_lost_history_skips_writes_after_vouching`, cluster time is ahead of the wall clock, and the catalog and g0 come back on images. But here the
consumer's router survives, out of reach (it is paused) until the other has been restarted and has taken 20 writes. The stream has shown "lost", which no longer
exists, and never shows the 20. With CONTROL=1 no clock was fast, and the stream gets 286.

Promises broken: P97, "History that is gone is error 286, never a gap. That includes the history of a group ... whose disk was vouched for"; P94.

Cause: only `first_token`, in crates/router/src/read/watch/mod.rs, compares `history_name`. A running `Merge` goes by `complete_from` alone, which is beneath its position.
0.3.0 had no eras at all; this script cannot tell there. It needs libfaketime."""
import contextlib
import os
import shutil

from _cluster import Cluster, ClusterError, paused, require, run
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


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        routers, nodes = cluster.routers(), cluster.nodes("catalog") + cluster.nodes("g0")
        restored = nodes[:2] + nodes[3:5]
        with through(cluster) as client:
            client.admin.command("configureChangeStreams", alwaysOn=True)
            client.freight.pallets.insert_one({"_id": "kept"})
        kill(cluster, *nodes, *routers)
        for node in restored:
            shutil.copytree(node["data_dir"], os.path.join(cluster.temp, node["name"]))
        start(cluster, nodes + routers)
        await_caught_up(cluster, *nodes)
        if not IS_CONTROL:
            restart_ahead(cluster, cluster.routers()[1], {"FAKETIME": "+600s"})
        stream = through(cluster, heartbeatFrequencyMS=120_000).freight.pallets.watch()
        through(cluster, 1).freight.pallets.insert_one({"_id": "lost"})
        assert stream.next()["documentKey"] == {"_id": "lost"}

        with paused([cluster.routers()[0]["pid"]]):
            kill(cluster, *nodes, routers[1])
            for node in restored:
                shutil.rmtree(node["data_dir"])
                shutil.copytree(os.path.join(cluster.temp, node["name"]), node["data_dir"])
                os.remove(node["mark_file"])
            start(cluster, restored)
            for node in restored:
                require(lambda node=node: is_vouched(cluster, node), "a restored member to be vouched for")
            start(cluster, routers[1:])
            pallets = through(cluster, 1).freight.pallets
            assert pallets.distinct("_id") == ["kept"]
            require(lambda: pallets.database.client.admin.command("changeStreamStatus")["recording"], "recording to resume")
            pallets.insert_many({"_id": id} for id in range(20))

        def follow():
            events = drain(stream, 3)
            pallets.insert_one({"_id": "later"})
            return [event["documentKey"]["_id"] for event in events + drain(stream, 3)]

        result = outcome(follow)
        if getattr(result, "code", None) == 286:
            return False, "the stream got error 286"
        assert not isinstance(result, Exception) and "later" in result, result
        return True, f"after a lost write and 21 new ones, the stream gave no error, and only {result}"


run(finding)
