"""Once a running node's mark has been deleted from /dev/shm, `cluster restart` refuses to restart anything, and blames flags that are right.

A cleaner of /dev/shm does that, as logind's `RemoveIPC` does at a user's last logout. The command says that the node "would not come back", and to "check --group,
--member and --mark-dir". But a node without its mark comes back once it has heard from its peers. So no rolling restart or upgrade can begin.

Promises: P122 and P125, that restarts and upgrades roll.

Cause: `Disk::check` (crates/server/src/node/disk.rs) takes a missing mark for a wrong flag, and `cluster restart` now runs that check on every node first.

With CONTROL=1 the mark stays. Release 0.3.0 restarts the node.
"""
import os

from _backups import IS_CONTROL, last_line, waybill
from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        node = cluster.nodes("g0")[0]
        if not IS_CONTROL:
            os.remove(node["mark_file"])
        done = waybill("cluster", "restart", "--dir", cluster.dir, node["name"])
        return done.returncode != 0, last_line(done).strip()


run(finding)
