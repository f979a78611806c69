"""`benchmarks/fleet.py` starts a cluster and loads it, from one command on each machine. Here each is a loopback address."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from harness import WAYBILL

FLEET = Path(__file__).resolve().parent.parent / "benchmarks/fleet.py"
MACHINES = 5


@pytest.mark.waybill_only
def test_each_machine_starts_its_part_and_the_generators_share_a_job(tmp_path, monkeypatch):
    # The addresses are this test's own, and so then are the ports.
    hosts = f"127.30.{os.getpid() % 250}.[1-{MACHINES}]"
    monkeypatch.setenv("WAYBILL_MARK_DIR", str(marks := Path(tempfile.mkdtemp(dir="/dev/shm"))))

    def on_each(*step):
        layout = [sys.executable, "-S", FLEET, "--hosts", hosts, "--routers=2", "--groups=3", "--spare=1", "--waybill", WAYBILL]
        commands = [[*layout, f"--index={index}", f"--logs={tmp_path / str(index)}", *step] for index in range(MACHINES)]
        assert [process.wait() for process in list(map(subprocess.Popen, commands))] == [0] * MACHINES

    try:
        on_each("up", "--new", "--own-address", "--data", tmp_path / "data", "--set=cache_mib=16")
        on_each("load", "--name=peak", "--", "--rate=200", "--seconds=2", "--docs=500")
        on_each("round-trips")
        on_each("grow")
        on_each("drain", "g0")
    finally:
        on_each("down")
        shutil.rmtree(marks)
    report = json.loads((tmp_path / "3/peak.json").read_text())
    assert (report["generators"], len(report["groups"]), report["failures"]) == (2, 2, 0)
