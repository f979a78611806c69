"""Several groups that lose two disks each at one moment, as when two zones go, and are then vouched for one by one."""
import shutil
import time

from _members import await_caught_up, kill, latest, require, roles


class Survivors:
    """One member of each group, which stops now unless the group is `current`."""

    def __init__(self, cluster, groups, current=()):
        self.cluster, self.members = cluster, {}
        for group in groups:
            await_caught_up(cluster, *cluster.nodes(group))
            require(lambda group=group: latest(cluster, cluster.primary(group))["lag_entries"] == 0, "the backups to catch up")
            nodes = roles(cluster, group)
            self.members[group] = nodes if group in current else nodes[::-1]
        time.sleep(0.5)
        kill(cluster, *(nodes[0] for group, nodes in self.members.items() if group not in current))

    def lose_the_other_disks(self):
        kill(self.cluster, *(node for nodes in self.members.values() for node in nodes if latest(self.cluster, node)["pid"]))
        for _, *lost in self.members.values():
            for node in lost:
                shutil.rmtree(node["data_dir"])

    def vouch(self, group):
        cluster, (survivor, *lost) = self.cluster, self.members[group]
        for node in (*lost, survivor):
            cluster.cli("start", node["name"])
        require(lambda: all("have lost their disks" in (latest(cluster, it).get("waiting_for") or "") for it in lost), "a call for an operator")
        cluster.cli("vouch", survivor["name"], "--accept-data-loss")
        await_caught_up(cluster, *lost, survivor)


def restart(cluster, *processes):
    kill(cluster, *(it for it in processes if latest(cluster, it)["pid"]))
    for process in processes:
        cluster.cli("start", process["name"])
