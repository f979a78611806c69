"""A source has two standbys, and hands over to one. The other goes on following it. When the old source is emptied, so that it can follow its
successor, that standby is emptied too. It says `following`, with no lag, so no alert tells that there is no copy left in its region.

Promise broken: docs/operate/standby.md's, that a source may have several standbys.

Cause: crates/backup/src/backup/standby/follow.rs asked for the source's mode only as it started, and only whether that was a standby."""
import subprocess

from _cluster import BINARY, Cluster, poll, require, run


def finding() -> tuple[bool, str]:
    with Cluster(groups=1) as source, Cluster(groups=1, port_offset=2) as standby:
        near, far = source.client(), standby.client()
        near.bank.accounts.insert_one({"_id": 1})
        with subprocess.Popen([BINARY, "standby", "follow", "--from", source.uri, "--to", standby.uri]) as follower:
            try:
                require(lambda: far.admin.command("standbyStatus")["state"] == "following", "the first copy", 120)
                # This is what the other standby's promotion sends.
                near.admin.command({"changeClusterMode": "stopped", "from": 0, "serial": 1})
                near.drop_database("bank")
                is_emptied = poll(lambda: not far.bank.accounts.find_one() or follower.poll() is not None, 60) and not far.bank.accounts.find_one()
                state = far.admin.command("standbyStatus")["state"]
            finally:
                follower.kill()
    return is_emptied, f"the other standby {'is empty' if is_emptied else 'has its copy'}, and says {state!r}"


run(finding)
