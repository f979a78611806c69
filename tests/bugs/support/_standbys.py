"""The steps of a standby's life."""
import subprocess

from _cluster import BINARY, Cluster, require


def copy_once(source: Cluster, standby: Cluster) -> None:
    """Returns once the standby has a whole copy, and its follower has been killed."""
    far = standby.client()
    with subprocess.Popen([BINARY, "standby", "follow", "--from", source.uri, "--to", standby.uri]) as follower:
        try:
            require(lambda: far.admin.command("standbyStatus")["state"] == "following", "the first copy", 120)
        finally:
            follower.kill()


def promote(standby: Cluster, *flags: str) -> subprocess.CompletedProcess[str]:
    command = [BINARY, "standby", "promote", "--uri", standby.uri, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def interrupt_after_the_stop(source: Cluster, standby: Cluster) -> None:
    """Kills a planned switch when it has stopped the source, and has not opened the standby."""
    near = source.client()
    with subprocess.Popen([BINARY, "standby", "promote", "--uri", standby.uri, "--planned"]) as promotion:
        while near.admin.command("standbyStatus")["mode"] != "stopped" and promotion.poll() is None:
            pass
        promotion.kill()
    assert near.admin.command("standbyStatus")["mode"] == "stopped", "the source was not stopped"
    assert standby.client().admin.command("standbyStatus")["state"] != "promoted", "the promotion was killed too late"
