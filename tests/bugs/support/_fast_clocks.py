"""Processes whose wall clocks are ahead, and routers that cannot hear of it. Needs libfaketime and nft."""
import contextlib
import glob
import os
import signal
import subprocess
import time

from _cluster import BINARY


def restart_ahead(cluster, process, lead=None):
    """By 50 ms, which docs/operate/deploying.md allows, unless `lead` has other settings for libfaketime."""
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
    skew = {"LD_PRELOAD": library, "FAKETIME_DONT_FAKE_MONOTONIC": "1", **(lead or {"FAKETIME": "+0.05s"})}
    os.kill(process["pid"], signal.SIGKILL)
    time.sleep(0.5)
    subprocess.run([BINARY, "cluster", "start", "--dir", cluster.dir, process["name"]], env={**os.environ, **skew}, capture_output=True, check=True)
    deadline = time.time() + 30
    while process["kind"] != "router" and sorted(member["state"] for member in cluster.nodes(process["group"])) != ["backup", "backup", "primary"]:
        assert time.time() < deadline, "the group did not come back"
        time.sleep(0.2)


@contextlib.contextmanager
def cut_off(cluster, router, group):
    table, nodes = f"fast_clocks_{cluster.port}", ", ".join(node["ip"] for node in cluster.nodes(group))
    drops = f"ip saddr {router['ip']} ip daddr {{ {nodes} }} drop; ip saddr {{ {nodes} }} ip daddr {router['ip']} drop;"
    rules = f"table ip {table} {{ chain cut {{ type filter hook input priority 0; {drops} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)
