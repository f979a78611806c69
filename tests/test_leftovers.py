"""What processes leave on a machine outside their data does not pile up."""

import os
import time
from pathlib import Path

import pytest
from harness import Cluster, eventually

pytestmark = pytest.mark.waybill_only


def test_a_log_file_is_set_aside_at_its_limit():
    settings = {"log_file_mib": 1, "slow_command_ms": 0}
    with Cluster.running(groups=1, settings=settings) as cluster, cluster.router(0) as client:
        log = Path(cluster.process("router-0")["log_file"])
        older = log.with_name(log.name + ".1")
        for filler in "ab":
            with log.open("a") as same_file:
                same_file.write(filler * (1 << 20) + "\n")
            eventually(lambda: client.admin.command("ping") and log.stat().st_size < 1 << 20, "it is replaced")
            assert filler * (1 << 20) in older.read_text()
        eventually(lambda: client.admin.command("ping") and "slow command" in log.read_text(), "logging goes on")
        assert sorted(log.parent.glob("router-0*")) == [log, older]


def aged_marks(cluster):
    marks = [Path(process["mark_file"]) for process in cluster.processes() if process["kind"] == "node"]
    files = list(Path("/dev/shm").glob(".".join(marks[0].name.split(".")[:2]) + ".*"))
    files += [mark for folder in files if folder.is_dir() and not folder.is_symlink() for mark in folder.iterdir()]
    assert set(marks) < set(files)
    for file in files:
        os.utime(file, (time.time() - 3600,) * 2, follow_symlinks=False)
    return files


def test_the_marks_of_a_deleted_cluster_are_cleared_away_and_no_others():
    with Cluster.running(groups=1) as stopped:
        with Cluster.running(groups=1) as deleted:
            deleted.run("replace", "g0-a")
            deleted.run("down")
            orphans = aged_marks(deleted)
            (deleted.directory / "cluster.toml").rename(deleted.directory / "gone")
            stopped.run("down")
            kept = aged_marks(stopped)
            with Cluster.running(groups=1):
                assert not any(map(os.path.lexists, orphans))
                assert all(map(os.path.lexists, kept))
            (deleted.directory / "gone").rename(deleted.directory / "cluster.toml")
            # Even if it was not deleted after all, it starts, as it would after a reboot.
            deleted.run("up", "--detach")
        stopped.run("up", "--detach")
