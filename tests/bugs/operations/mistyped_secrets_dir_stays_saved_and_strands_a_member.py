"""`cluster restart --set secrets_dir=TYPO`, on a running cluster with logins, stops a member and cannot start it again. The path stays saved.

The operator runs a plain `cluster up` to bring the member back. That makes a new authority at the mistyped path, and starts the member with
a certificate that its peers refuse. The launcher can no longer log in either. With CONTROL=1 the path is right.

Promise broken: d2ce74ab's, to refuse settings "that would part new processes from the running ones"; and a restart "leaves none stopped".

Cause: `change_settings`, in crates/waybill/src/cluster/layout.rs, compares only whether there is a directory of secrets, and not which, nor reads it."""
import contextlib
import os

from _cluster import ClusterError, poll, run
from _logins import GuardedCluster
from _roles import IS_CONTROL


def finding():
    with GuardedCluster() as cluster:
        def states():
            return sorted(node["state"] for node in cluster.nodes("g0"))

        before = set(cluster.pids())
        with contextlib.suppress(ClusterError):
            cluster.cli("restart", "g0-a", "--set", "secrets_dir=" + os.path.join(cluster.dir, "secrets" if IS_CONTROL else "secret"))
        stopped = sorted(before - set(cluster.pids()))
        with contextlib.suppress(ClusterError):
            cluster.cli("up", "--detach")
        is_whole = poll(lambda: states() == ["backup", "backup", "primary"], 10)
        return bool(stopped) or not is_whole, f"the restart left {stopped or 'nothing'} stopped; after `up` the members are {states()}"


run(finding)
