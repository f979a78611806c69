"""The slice counts what it says. Its times mean nothing on a shared machine, so none is judged."""

import json
import os
import subprocess
import sys

import pytest

from drills.launcher import REPOSITORY


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/net/tun"), reason="needs root and tap devices")
def test_a_hub_gets_its_moves_over_delayed_links_and_the_audit_is_clean():
    subprocess.run(["make", "go-tools"], cwd=REPOSITORY, check=True, capture_output=True)
    flags = ["--parts=hub", "--multiple=0.02", "--seconds=3", "--clients=200", "--round-trip-ms=3"]
    result = subprocess.run([sys.executable, "-m", "benchmarks.slice", *flags], cwd=REPOSITORY, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr

    whole = json.loads(result.stdout.splitlines()[-1])
    hub = whole["parts"]["hub"]
    assert (whole["wrong_answers"], hub["audit_error"]) == (0, None)
    # A move has three statements or more, and then a commit.
    assert hub["round_trip_ms"]["p50"] > 2.5 and whole["txn_p99_ms"] >= whole["txn_p50_ms"] > 4 * 2.5
    assert all(whole[f"{counted}_per_write"] > 0 for counted in ("requests", "packets", "entries", "syncs"))
    assert all(packets > 0 for packets in hub["packets_per_write_by_path"].values())
