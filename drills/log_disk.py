"""Fills, fails and freezes the real file systems that hold a busy group's logs, and audits every acknowledged write.

Each log has a file system to itself, so that its write is the first to meet the fault, and no reserve gives warning.
It exits 0 if nothing acknowledged was lost and writes resumed in time, 1 if not, and 2 if it could not tell.
WAYBILL_PORT picks the port. It needs root.
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from typing import Any

from drills.bugs import SCRIPTS
from drills.launcher import WAYBILL

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--file-system", choices=["ext4", "xfs"], default="ext4")
parser.add_argument("--log-writes", choices=["direct", "buffered"], default="direct")
options = parser.parse_args()

# The scripts' clusters take the binary from the command line.
sys.path.insert(0, str(SCRIPTS / "support"))
sys.argv[1:] = [str(WAYBILL)]
from _cluster import Cluster, run  # noqa: E402
from _power import ClusterOnDisks, Disk, Ledger, wait_for  # noqa: E402

FAILOVER_SECONDS = 10


class ClusterWithLogDisks(ClusterOnDisks):
    def __enter__(self) -> "ClusterWithLogDisks":
        Cluster.__enter__(self)
        try:
            nodes = self.all_nodes()
            self.cli("down")
            for node in nodes:
                disk = self.disks[node["name"]] = Disk(os.path.join(self.temp, node["name"]), self.disk_mib, self.file_system)
                log = os.path.join(node["data_dir"], "log")
                os.symlink(shutil.move(log, os.path.join(disk.path, "log")), log)
                subprocess.run(["sync", "-f", disk.path], check=True)
            self.cli("up", "--detach")
        except BaseException:
            self.__exit__()
            raise
        return self

    @contextlib.contextmanager
    def frozen(self, node: dict[str, Any]) -> Iterator[None]:
        subprocess.run(["fsfreeze", "--freeze", self.disks[node["name"]].path], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.disks[node["name"]].path], check=True)


def await_writes(ledger: Ledger) -> None:
    """More than can have been on their way already."""
    wanted = ledger.writes + 3 * ledger.writers
    wait_for(lambda: ledger.writes > wanted, FAILOVER_SECONDS, "writes")


def every_disk_fills(cluster: ClusterWithLogDisks, ledger: Ledger) -> None:
    def has_stopped() -> bool:
        before = ledger.writes
        time.sleep(3)
        return bool(ledger.writes == before)

    for disk in cluster.disks.values():
        disk.fill()
    wait_for(has_stopped, 30, "the full disks to refuse a write")
    for disk in cluster.disks.values():
        disk.make_room()
    # A member exits if its log cannot be written.
    cluster.start([node for node in cluster.all_nodes() if not node["pid"]])


def the_primarys_disk_fails(cluster: ClusterWithLogDisks, ledger: Ledger) -> None:
    primary = cluster.primary("g0")
    disk = cluster.disks[primary["name"]]
    disk.lose_power()
    wait_for(lambda: not cluster.node(primary["name"])["pid"], FAILOVER_SECONDS, "the primary to exit")
    await_writes(ledger)
    disk.unmount()
    disk.mount()
    cluster.start([primary])


def the_primarys_disk_freezes(cluster: ClusterWithLogDisks, ledger: Ledger) -> None:
    with cluster.frozen(cluster.primary("g0")):
        await_writes(ledger)


def each_backups_disk_freezes(cluster: ClusterWithLogDisks, ledger: Ledger) -> None:
    for backup in [node for node in cluster.all_nodes() if node["state"] == "backup"]:
        with cluster.frozen(backup):
            await_writes(ledger)


def all_are_killed_with_a_write_in_flight(cluster: ClusterWithLogDisks, ledger: Ledger) -> None:
    for _ in range(5):
        nodes = cluster.all_nodes()
        with cluster.frozen(cluster.primary("g0")):
            time.sleep(0.1)
            for node in nodes:
                os.kill(node["pid"], signal.SIGKILL)
        cluster.start(nodes)
        cluster.wait_until_well()
        await_writes(ledger)


FAULTS = [
    every_disk_fills,
    the_primarys_disk_fails,
    the_primarys_disk_freezes,
    each_backups_disk_freezes,
    all_are_killed_with_a_write_in_flight,
]


def finding() -> tuple[bool, str]:
    with ClusterWithLogDisks(groups=1, file_system=options.file_system, log_writes=options.log_writes) as cluster:
        ledger = Ledger(cluster)
        ledger.start()
        try:
            await_writes(ledger)
            for fault in FAULTS:
                began = time.time()
                try:
                    fault(cluster, ledger)
                    cluster.wait_until_well()
                    await_writes(ledger)
                except TimeoutError as error:
                    return True, f"{fault.__name__}: {error}"
                wrong = ledger.audit()
                print(f"{fault.__name__}: {time.time() - began:.1f} s, {ledger.writes} writes so far, {len(wrong)} wrong", flush=True)
                if wrong:
                    return True, f"{fault.__name__}: {wrong[:3]}"
        finally:
            ledger.stop()
        return False, f"{ledger.writes} acknowledged writes survived on {options.file_system}"


if __name__ == "__main__":
    run(finding)
