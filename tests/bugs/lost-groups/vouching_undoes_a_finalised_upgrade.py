"""After vouching for disks from before `finalize`, those groups are back at the old format, while routers' gates stay open.

A cluster is upgraded from 0.3.0, and one member's disk is copied in g0 and in the catalog. The upgrade is finalised. Each group in turn then loses its disks,
and the operator vouches for the copy. Nothing raises their versions again.

Promise: P122, that finalising cannot be undone (docs/operate/upgrading.md).

Cause: `reconcile_in` (crates/router/src/ddl/vouching/mod.rs) did not look at the version.

With CONTROL=1 the copies are from after `finalize`.
No build runs beside 0.3.0 any more, so the old release here is the last, which WAYBILL_LAST names.
"""
import os
import shutil

from _cluster import poll, run
from _disks import IS_CONTROL
from _members import await_caught_up
from _survivors import Survivors
from _upgrades import last_cluster

GROUPS = ["catalog", "g0"]


def finding():
    with last_cluster(groups=2, cache_mib=64) as cluster:
        cluster.cli("restart")
        if IS_CONTROL:
            cluster.cli("finalize")
        survivors = Survivors(cluster, GROUPS)
        images = [(nodes[0], os.path.join(cluster.temp, f"image-{group}")) for group, nodes in survivors.members.items()]
        for node, image in images:
            shutil.copytree(node["data_dir"], image)
            cluster.cli("start", node["name"])
            await_caught_up(cluster, node)
        cluster.cli("finalize")
        survivors.lose_the_other_disks()
        for node, image in images:
            shutil.rmtree(node["data_dir"])
            shutil.copytree(image, node["data_dir"])
            os.remove(node["mark_file"])
        for group in GROUPS:
            survivors.vouch(group)
        client = cluster.client()

        def behind():
            said = client.admin.command("clusterVersion")
            return [it.get("name", "the cluster") for it in (said, *said["groups"]) if it["version"] < said["newest"]]

        return not poll(lambda: not behind(), 15), f"these are at the old version: {behind()}"


run(finding)
