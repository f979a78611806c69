"""Processes whose wall clocks are 50 ms ahead, which docs/deploying.md allows. Needs libfaketime."""
import glob
import os
import signal
import subprocess
import time

from _cluster import BINARY


def restart_ahead(cluster, process):
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
    skew = {"LD_PRELOAD": library, "FAKETIME": "+0.05s", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    os.kill(process["pid"], signal.SIGKILL)
    time.sleep(0.5)
    subprocess.run([BINARY, "cluster", "start", "--dir", cluster.dir, process["name"]], env={**os.environ, **skew}, capture_output=True, check=True)
    deadline = time.time() + 30
    while process["kind"] != "router" and sorted(member["state"] for member in cluster.nodes(process["group"])) != ["backup", "backup", "primary"]:
        assert time.time() < deadline, "the group did not come back"
        time.sleep(0.2)
