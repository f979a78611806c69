"""Going back to the last release stops at a replacement that helped to form its group again, and leaves that member down.

Before `finalize`, a group with a replaced member loses all its disks, and is vouched for. The last release's `cluster restart` then stops the replacement, which cannot start again.

Promise: docs/operate/upgrading.md: until you finalise, nothing is stored that the older build could not read; `cluster restart` first checks that its build could start on every directory.

Cause: the new membership does not name the node, and only this build knows the file `replacement.ADDRESS` (server/src/node/disk.rs). The last release takes it for a replacement on a member's directory.

With CONTROL=1 no member has been replaced.
No build runs beside 0.3.0 any more, so the old release here is the last, which WAYBILL_LAST names.
"""
import shutil

from _backups import IS_CONTROL, waybill
from _cluster import BINARY, ClusterError, run
from _members import await_caught_up, kill, latest, require
from _upgrades import LAST, last_cluster


def finding():
    with last_cluster(groups=1, cache_mib=64) as cluster:
        cluster.cli("restart", "g0-a", "g0-b", "g0-c")
        if not IS_CONTROL:
            cluster.cli("replace", "g0-a")
        nodes = cluster.nodes("g0")
        kill(cluster, *nodes)
        for node in nodes:
            shutil.rmtree(node["data_dir"])
        for node in nodes:
            cluster.cli("start", node["name"])
        require(lambda: all((node.get("waiting_for") or "").startswith("an operator") for node in cluster.nodes("g0")), "the members to meet")
        require(lambda: waybill("cluster", "vouch", "--dir", cluster.dir, nodes[2]["name"], "--accept-data-loss").returncode == 0, "a vouching")
        await_caught_up(cluster, *nodes)
        cluster.binary = LAST
        try:
            cluster.cli("restart", nodes[0]["name"])
            return False, "the member went back to the last release"
        except ClusterError as error:
            return not latest(cluster, nodes[0])["pid"], "going back failed: " + " ".join(str(error).split())[-200:]
        finally:
            cluster.binary = BINARY


run(finding)
