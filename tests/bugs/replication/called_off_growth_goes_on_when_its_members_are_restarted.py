"""A growth that `shrinkGroup` has called off goes on by itself, if the newcomers had not yet begun to copy and a supervisor restarts them.

Members 4 and 5 are seated, but a firewall lets them reach only the primary, so they wait. The operator calls the growth off.
That is acknowledged, and both exit with status 1, saying that they have been removed. The packaged unit (`Restart=on-failure`) starts them
again a second later, on the same directories, which nobody has emptied. They join again, and get votes once they can reach the rest. If their machines are then switched
off, the "group of three" is one of five with two dead, and any one failure stops it. Newcomers that had begun to copy stay out, as voters do.

Promise broken: P54 (docs/operate/five-members.md), that `shrinkGroup` "removes members 4 and 5, dead or alive, and also calls off a growth".
The page warns only against deleting their data while they are supervised.

Cause: until a newcomer has passed the restart gate its disk counts as lost, and is not written to; nor is it after `withdraw`
(crates/replica/src/membership.rs). So its next run finds an empty disk, and `recall_membership` makes it an applicant again.
The group keeps a record that refuses a repeated replacement, but none of a removal. Release 0.3.0 has it too.

CONTROL=1 leaves out the firewall. Needs nft."""
import contextlib
import os
import subprocess
import time

from _cluster import BINARY, Cluster, paused, poll, require, run
from _members import ByHand, command_of


@contextlib.contextmanager
def cut(cluster, some, others):
    table = f"called_off_{cluster.port}"
    one, other = ("{ " + ", ".join(node["ip"] for node in nodes) + " }" for nodes in (some, others))
    drops = f"ip saddr {one} ip daddr {other} drop; ip saddr {other} ip daddr {one} drop;"
    rules = f"table ip {table} {{ chain cut {{ type filter hook input priority 0; {drops} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        client.freight.pallets.insert_one({"_id": 1})

        def newcomers():
            return cluster.nodes("g0")[3:]

        # The founders are paused only so that the firewall is in place before the newcomers speak to them.
        with contextlib.ExitStack() as held_back, contextlib.ExitStack() as firewall:
            with paused([node["pid"] for node in cluster.nodes("g0")]):
                with ByHand([BINARY, "cluster", "grow", "--dir", cluster.dir, "g0"]):
                    require(lambda: sum(bool(node["waiting_for"]) for node in newcomers()) == 2, "both to start")
                added = newcomers()
                held_back.enter_context(paused([node["pid"] for node in added]))
            commands = [command_of(node) for node in added]
            time.sleep(2)
            primary = cluster.primary("g0")
            if os.environ.get("CONTROL") != "1":
                firewall.enter_context(cut(cluster, added, [node for node in cluster.nodes("g0")[:3] if node["name"] != primary["name"]]))
            held_back.close()
            require(lambda: not any("accept" in str(node["waiting_for"]) or "join" in str(node["waiting_for"]) for node in newcomers()), "seats")
            time.sleep(2)
            client.admin.command("shrinkGroup", "g0")
        require(lambda: not any(node["pid"] for node in newcomers()), "both to exit")

        restarted = [stack.enter_context(ByHand(command)) for command in commands]
        poll(lambda: all(node.process.poll() is not None or node.is_ready() for node in restarted), 12)
        voters = sum(node.is_ready() for node in restarted)
        return voters > 0, f"of the two members that were removed, and restarted on their own directories, {voters} vote again"


run(finding)
