"""A source has two standbys, hands over to one, and is emptied. The other keeps its copy, which is a little behind. When that one is promoted, it drains the drops from the
stopped source, is left empty, and says that nothing was lost.

Promise broken: docs/operate/standby.md's, that the other standbys keep what they have.

Cause: crates/backup/src/backup/standby/promote.rs took any stopped source for one that its own earlier run had stopped."""
import subprocess

from _cluster import BINARY, Cluster, require, run


def finding() -> tuple[bool, str]:
    with Cluster(groups=1) as source, Cluster(groups=1, port_offset=2) as standby:
        near, far = source.client(), standby.client()
        near.bank.accounts.insert_one({"_id": 1})
        with subprocess.Popen([BINARY, "standby", "follow", "--from", source.uri, "--to", standby.uri]) as follower:
            try:
                require(lambda: far.admin.command("standbyStatus")["state"] == "following", "the first copy", 120)
            finally:
                follower.kill()
        near.bank.accounts.update_one({"_id": 1}, {"$set": {"balance": 5}})
        near.bank.accounts.insert_one({"_id": 2})
        expected = list(near.bank.accounts.find(sort=[("_id", 1)]))
        # This is what the other standby's promotion sends.
        near.admin.command({"changeClusterMode": "stopped", "from": 0, "serial": 1})
        near.drop_database("bank")
        promote = [BINARY, "standby", "promote", "--uri", standby.uri]
        said = subprocess.run(promote, capture_output=True, text=True, check=True, timeout=120).stdout
        held = list(far.bank.accounts.find(sort=[("_id", 1)]))
    return held != expected, f"it has {held} of {expected}, and said {said!r}"


run(finding)
