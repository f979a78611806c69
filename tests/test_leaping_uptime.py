"""A machine whose uptime leaps makes its peers take themselves for restored. They start afresh, with no supervisor."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import WAYBILL, Cluster, eventually, ids

pytestmark = [pytest.mark.waybill_only, pytest.mark.skipif(os.geteuid() != 0, reason="needs root for a time namespace")]


def start_by(cluster, name, *program):
    cluster.kill(name)
    eventually(lambda: cluster.process(name)["pid"] is None, f"{name} is gone")
    subprocess.run([*program, "cluster", "start", "--dir", cluster.directory, name], check=True)


def has_caught_up(cluster):
    return all(node["state"] in ("primary", "backup") for node in cluster.processes(group="g0"))


def test_the_peers_of_a_leaping_machine_give_up_their_marks_and_serve_again(tmp_path):
    with Cluster.running(groups=1) as cluster, cluster.router(0) as client:
        # The first peer still has --new-group, and the second's program is deleted under it.
        program = Path(shutil.copy(WAYBILL, tmp_path / "waybill"))
        start_by(cluster, "g0-b", program)
        program.unlink()
        peers = [cluster.process(name) for name in ("g0-a", "g0-b")]
        assert b"--new-group" in Path(f"/proc/{peers[0]['pid']}/cmdline").read_bytes()

        for leaps in (1, 2):
            eventually(lambda: has_caught_up(cluster), "the group is whole")
            client.freight.pallets.insert_one({"_id": leaps})
            with open(peers[0]["mark_file"], "rb") as first, open(peers[1]["mark_file"], "rb") as second:
                start_by(cluster, "g0-c", "unshare", "--time", f"--monotonic={1000 * leaps}", WAYBILL)
                eventually(lambda: not any(os.fstat(it.fileno()).st_nlink for it in (first, second)), "both marks are gone")
            assert ids(client.freight.pallets.find(sort=[("_id", 1)])) == list(range(1, leaps + 1))
            eventually(lambda: has_caught_up(cluster), "both peers are back")

        for peer in peers:
            process = Path(f"/proc/{peer['pid']}")
            assert cluster.process(peer["name"])["pid"] == peer["pid"]
            assert b"--new-group" not in (process / "cmdline").read_bytes()
            assert (process / "comm").read_text() == "waybill\n"
