"""`cluster up` never again starts a cluster that was grown and shrunk by the manual's own two commands.

docs/operate/five-members.md grows a group with `cluster grow --dir`, and shrinks it with `cluster shrink --uri`. After that and a
`cluster down`, or a reboot, every `cluster up` exits 1 and stops all that it had started. `cluster shrink --dir`, which would mend
the launcher's file, needs a running cluster. A `shrink --dir` that is interrupted by a power cut ends in the same way.

Promise: `shrinkGroup` removes members 4 and 5 (docs/operate/five-members.md), and `cluster up` restarts the cluster in its directory.

Cause: only `shrink --dir` marks the two as removed in cluster.toml. `up` starts them, they exit saying that they have been removed,
and `check_running` (waybill/src/cluster/up.rs) takes any exit for the failure of the whole start. It does allow for a group that was
removed by `removeShard` alone.

With CONTROL=1 the group is shrunk with `--dir`.
"""
from _backups import IS_CONTROL, waybill
from _cluster import Cluster, require, run


def finding():
    with Cluster(groups=1) as cluster:
        cluster.cli("grow", "g0")
        shrunk = waybill("cluster", "shrink", *(["--dir", cluster.dir] if IS_CONTROL else ["--uri", cluster.uri]), "g0")
        assert shrunk.returncode == 0, shrunk.stdout
        require(lambda: sum(bool(node["pid"]) for node in cluster.nodes("g0")) == 3, "two members to leave")
        cluster.cli("down")
        codes = [waybill("cluster", "up", "--dir", cluster.dir, "--detach").returncode for _ in range(2)]
        running = sum(bool(process["pid"]) for process in cluster.processes())
        return any(codes), f"two runs of `cluster up` exited {codes}, and {running} processes are running"


run(finding)
