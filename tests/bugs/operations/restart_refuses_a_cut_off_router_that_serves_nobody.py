"""When both routers are cut off, `cluster restart` restarts neither. It waits a minute, and says that "clients need" one that serves nobody.

Here the nodes are paused. Before c6269d09 the restart went ahead. With CONTROL=1 they are not paused.

Promise broken: a restart refuses only to stop a process that is needed (P125).

Cause: `wait_until_spare`, in crates/waybill/src/cluster/restart.rs, asks whether the other routers are cut off, but not whether this one is."""
import contextlib
import os
import subprocess

from _cluster import BINARY, Cluster, paused, require, run
from _files import IS_CONTROL


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        router, said = cluster.routers()[0], "was still waiting"
        with paused([] if IS_CONTROL else [node["pid"] for node in cluster.processes(kind="node")]):
            require(lambda: IS_CONTROL or all(it["state"] == "cut off" for it in cluster.routers()), "both routers to be cut off")
            with contextlib.suppress(subprocess.TimeoutExpired):
                command = [BINARY, "cluster", "restart", "--dir", cluster.dir, router["name"]]
                done = subprocess.run(command, capture_output=True, text=True, timeout=int(os.environ.get("PATIENCE_S", 12)))
                said = f"said {done.stderr.splitlines()[-1]!r}"
        is_kept = cluster.routers()[0]["pid"] == router["pid"]
        return is_kept, f"the router was {'not ' * is_kept}restarted, and the command {said}"


run(finding)
