"""Images of one member's disk in each of some groups, and a vouching for them once all their real disks are lost."""
import os
import shutil

from pymongo.errors import OperationFailure

from _members import await_caught_up, kill, latest, require, roles

RANGE_LOST = 900022


class Image:
    """It is taken now. The member goes on running, so its group still takes ranges."""

    def __init__(self, cluster, group):
        self.cluster, self.group, self.path = cluster, group, os.path.join(cluster.temp, f"image-of-{group}")
        await_caught_up(cluster, *cluster.nodes(group))
        require(lambda: latest(cluster, cluster.primary(group))["lag_entries"] == 0, "the backups to catch up")
        *self.others, self.node = roles(cluster, group)
        kill(cluster, self.node)
        shutil.copytree(self.node["data_dir"], self.path)
        cluster.cli("start", self.node["name"])
        await_caught_up(cluster, self.node)

    def lose_every_disk(self):
        kill(self.cluster, *self.others, self.node)
        for node in (*self.others, self.node):
            shutil.rmtree(node["data_dir"])

    def vouch(self):
        cluster = self.cluster
        shutil.move(self.path, self.node["data_dir"])
        os.remove(self.node["mark_file"])
        for node in (*self.others, self.node):
            cluster.cli("start", node["name"])
        require(lambda: all("have lost their disks" in (latest(cluster, it).get("waiting_for") or "") for it in self.others), "a call for an operator")
        cluster.cli("vouch", self.node["name"], "--accept-data-loss")
        await_caught_up(cluster, *self.others, self.node)


def is_refused(collection):
    try:
        list(collection.find())
        return False
    except OperationFailure as error:
        assert error.code == RANGE_LOST, error
        return True


def accept_loss(client, group):
    [host] = [listed["host"] for listed in client.admin.command("listShards")["shards"] if listed["_id"] == group]
    client.admin.command("addShard", host, acceptDataLoss=True)
