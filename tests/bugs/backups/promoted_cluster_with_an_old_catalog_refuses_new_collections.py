"""A standby is promoted. Later its catalog is lost, but for a disk from before the promotion, and that is vouched for. The cluster then says
that it is following, and refuses every change to collections, indexes and users with `UserWritesBlocked`. Documents can still be written.
Running `waybill standby follow` against it fails, and mends it.

Promise broken: docs/operate/standby.md's, that a promoted cluster takes writes.

Cause: the groups have the later mode, but crates/router/src/ddl/vouching passes the catalog's on to a group, and never theirs to the catalog."""
import os
import shutil
import signal
import subprocess

from _cluster import BINARY, Cluster, poll, require, run
from pymongo.errors import OperationFailure

WRITES_BLOCKED = 371


def kill_catalog(cluster: Cluster) -> list[dict]:
    members = cluster.nodes("catalog")
    for member in members:
        os.kill(member["pid"], signal.SIGKILL)
    require(lambda: not any(member["pid"] for member in cluster.nodes("catalog")), "the catalog to be gone", 120)
    return members


def start(cluster: Cluster, members: list[dict]) -> None:
    for member in members:
        cluster.cli("start", member["name"])


def finding() -> tuple[bool, str]:
    with Cluster(groups=1) as source, Cluster(groups=1, port_offset=2) as standby:
        far, image = standby.client(), os.path.join(standby.temp, "image")
        source.client().bank.accounts.insert_one({"_id": 1})
        with subprocess.Popen([BINARY, "standby", "follow", "--from", source.uri, "--to", standby.uri]) as follower:
            try:
                require(lambda: far.admin.command("standbyStatus")["state"] == "following", "the first copy", 120)
            finally:
                follower.kill()
        kept = standby.primary("catalog")
        members = kill_catalog(standby)
        shutil.copytree(kept["data_dir"], image)
        start(standby, members)
        standby.primary("catalog")
        subprocess.run([BINARY, "standby", "promote", "--uri", standby.uri, "--without-source"], check=True)

        for member in kill_catalog(standby):
            shutil.rmtree(member["data_dir"])
        shutil.copytree(image, kept["data_dir"])
        start(standby, members)
        require(lambda: all("vouch for one" in str(member) for member in standby.nodes("catalog")), "a call for an operator", 120)
        standby.cli("vouch", kept["name"], "--accept-data-loss")
        standby.primary("catalog")

        def takes_a_collection() -> bool:
            try:
                return far.bank.new.insert_one({}).acknowledged
            except OperationFailure as error:
                if error.code != WRITES_BLOCKED:
                    raise
                return False

        is_open = takes_a_collection() or poll(takes_a_collection, 5)
        state = far.admin.command("standbyStatus")["state"]
    return not is_open, f"the promoted cluster {'takes' if is_open else 'refuses'} a new collection, and says {state!r}"


run(finding)
