"""A catalog that is put back to old disks, and an operator who vouches for them."""
import contextlib
import os
import shutil

from _cluster import ClusterError
from _members import await_caught_up, kill, latest, require


class CatalogImages:
    """Of two members' disks, as they are now."""

    def __init__(self, cluster):
        self.cluster, self.nodes = cluster, cluster.nodes("catalog")
        self.images = [(node, os.path.join(cluster.temp, node["name"])) for node in self.nodes[:2]]
        kill(cluster, *self.nodes)
        for node, image in self.images:
            shutil.copytree(node["data_dir"], image)
        for node in self.nodes:
            cluster.cli("start", node["name"])
        await_caught_up(cluster, *self.nodes)

    def vouch(self):
        """The third member stays away."""
        kill(self.cluster, *self.nodes)
        for node, image in self.images:
            shutil.rmtree(node["data_dir"])
            shutil.copytree(image, node["data_dir"])
            os.remove(node["mark_file"])
            self.cluster.cli("start", node["name"])
        for node, _ in self.images:
            require(lambda node=node: self.is_vouched(node), "a restored member to be vouched for")
        await_caught_up(self.cluster, *self.nodes[:2])

    def is_vouched(self, node):
        """It refuses while it is starting."""
        with contextlib.suppress(ClusterError):
            self.cluster.cli("vouch", node["name"], "--accept-data-loss")
            return True
        return latest(self.cluster, node)["state"] in ("primary", "backup")
