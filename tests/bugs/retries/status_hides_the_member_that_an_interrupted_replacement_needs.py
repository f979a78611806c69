"""If a group's nodes reboot just after `cluster replace` has begun, the manual's remedy leaves the group down for good.

The old node is still a member, but `cluster status` no longer lists it. The operator starts every node that is listed as down, and repeats
the command. That waits for ever. The two others say that they wait for an answer from the old node's member, which the status shows as running,
since it lists the newcomer in that place; or else for a vouching. Only `cluster up`, or starting the unlisted node by name, helps.
This is what is left of reboot_during_replace_stops_the_group.

Promises broken: P50 (docs/operate/repair.md), that a replacement "may be interrupted, by the death of any process at any step. Start the new
node again, or repeat the command"; and P143, that `cluster status` shows members' states.

Cause: `begin` in crates/waybill/src/cluster/replace.rs starts only the newcomer, and the status lists only each place's latest holder,
even while its replacement is unfinished. Release 0.3.0 has it too.

CONTROL=1 leaves the old node running."""
import os
import signal
import subprocess

from _cluster import BINARY, Cluster, poll, require, run
from _members import read_ids, roles


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        cluster.client().freight.pallets.insert_one({"_id": 1})
        primary, old, third = roles(cluster)
        victims = [primary, third] if os.environ.get("CONTROL") == "1" else [primary, third, old]

        def replace():
            argv = [BINARY, "cluster", "replace", "--dir", cluster.dir, old["name"]]
            return subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        command = replace()
        try:
            assert poll(lambda: os.path.exists(os.path.join(cluster.dir, "g0-d")), 20, every_s=0)
            for node in victims:
                os.kill(node["pid"], signal.SIGKILL)
            command.kill()
            require(lambda: not any(cluster.processes(name=node["name"])[0]["pid"] for node in (primary, third)), "the nodes to go")
            for node in victims:
                os.remove(node["mark_file"])
            for node in cluster.nodes("g0"):
                if not node["pid"]:
                    cluster.cli("start", node["name"])
            command = replace()
            if read_ids(cluster, seconds=15) == {1}:
                return False, "the group came back"
            return True, f"every listed node is running, and g0 is down: {[(node['name'], node['waiting_for']) for node in cluster.nodes('g0')]}"
        finally:
            command.kill()


run(finding)
