"""`standby promote --planned` is killed just after it has stopped the source. The backlog has an ordinary drop, and writes after it. Run again, it
takes the drop for the emptying of the source, and refuses to drain those writes.

Promise broken: docs/operate/standby.md's, that a planned switch loses nothing.

Cause: crates/backup/src/backup/standby/promote.rs could not tell its own earlier stop from another standby's."""
import subprocess

from _cluster import BINARY, Cluster, require, run


def finding() -> tuple[bool, str]:
    with Cluster(groups=1) as source, Cluster(groups=1, port_offset=2) as standby:
        near, far = source.client(), standby.client()
        near.bank.scratch.insert_one({})
        with subprocess.Popen([BINARY, "standby", "follow", "--from", source.uri, "--to", standby.uri]) as follower:
            try:
                require(lambda: far.admin.command("standbyStatus")["state"] == "following", "the first copy", 120)
            finally:
                follower.kill()
        near.bank.scratch.drop()
        near.bank.accounts.insert_many({"_id": key} for key in range(100))
        promote = [BINARY, "standby", "promote", "--uri", standby.uri, "--planned"]
        with subprocess.Popen(promote) as first:
            while near.admin.command("standbyStatus")["mode"] != "stopped" and first.poll() is None:
                pass
            first.kill()
        again = subprocess.run(promote, capture_output=True, text=True, timeout=120)
        held, state = far.bank.accounts.count_documents({}), far.admin.command("standbyStatus")["state"]
    return (held, state) != (100, "promoted"), f"it is {state} with {held} of 100 documents, and said {again.stdout + again.stderr!r}"


run(finding)
