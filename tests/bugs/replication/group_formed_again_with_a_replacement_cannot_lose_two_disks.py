"""A group that was formed again with a replacement among its founders cannot be brought back after it later loses two disks.

A member is replaced, and keeps `--replaces`, as `waybill cluster` always leaves it. All three disks are lost, and the group is vouched for. Later that member and one other
lose their disks. The runbook's vouching for the survivor is refused for good. The replacement says to bring the other member back first, and that one waits for the replacement.

Promise: after two lost disks of three, vouching for the survivor brings the group back (docs/operate/runbooks.md); `--replaces` "may be left in the node's configuration" (docs/operate/repair.md).

Cause: the new group's membership does not name the node, so on an empty disk it is an applicant again, and answers no probe. `stop_applying_if_group_is_lost`
(replica/src/membership.rs) ends that only if both peers are empty.

With CONTROL=1 no member has been replaced.
"""
import shutil

from _backups import IS_CONTROL, waybill
from _cluster import Cluster, poll, run
from _members import await_caught_up, kill, latest, require


def restart_empty(cluster, nodes):
    kill(cluster, *nodes)
    for node in nodes:
        shutil.rmtree(node["data_dir"])
    for node in nodes:
        cluster.cli("start", node["name"])


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        if not IS_CONTROL:
            cluster.cli("replace", "g0-a")
        nodes = cluster.nodes("g0")

        def is_vouched():
            return waybill("cluster", "vouch", "--dir", cluster.dir, nodes[2]["name"], "--accept-data-loss").returncode == 0

        def wait_for_an_operator(waiting):
            return all((latest(cluster, node).get("waiting_for") or "").startswith("an operator") for node in waiting)

        restart_empty(cluster, nodes)
        require(lambda: wait_for_an_operator(nodes) and is_vouched(), "the first vouching")
        await_caught_up(cluster, *nodes)
        cluster.primary("g0")
        restart_empty(cluster, nodes[:2])
        poll(lambda: wait_for_an_operator(nodes[:2]), 5)
        if poll(is_vouched, 8, every_s=1):
            await_caught_up(cluster, *nodes)
            return False, "vouching for the survivor brought the group back"
        return True, f"every vouching for the survivor was refused; the replacement waits for {latest(cluster, nodes[0]).get('waiting_for')}"


run(finding)
