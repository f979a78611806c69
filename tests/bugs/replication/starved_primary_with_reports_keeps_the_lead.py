"""A primary that is starved of processor time keeps the lead far too long while it has reports to run, though both backups are well.

Two clients repeat a scan that computes, and another makes small writes. A neighbour then takes nearly all of the primary's processor. Writes take seconds each, for ten seconds and more.
Before the watchdog repeated heartbeats, the group had a new primary in about three seconds.

Promise broken: "A primary that is slower than its backups, by its disk, its links or its processor, hands over in about three seconds" (docs/reference/guarantees.md).

Cause: the watchdog speaks for any thread that has had a hundredth of a second in the last 0.3 s, and the five seconds that it bears begin again at each turn
(server/src/node/pulse.rs). So no backup stands. The primary hands over only after eight late echoes or more (replica/src/echo.rs), and counts one in each turn.

With CONTROL=1 there are no reports."""
import contextlib
import os
import subprocess
import threading
import time

from pymongo.errors import PyMongoError

from _cluster import Cluster, poll, run
from _disks import status_of
from _members import command_of, roles
from _stress import CONTROL, Bystander

PATIENCE_S, LATE_S, NICENESS = 25, 8, 19
REPORT = {"$expr": {"$eq": [-1, {"$sum": {"$map": {"input": "$weights", "in": {"$sum": "$weights"}}}}]}}


def report(pallets):
    while True:
        with contextlib.suppress(PyMongoError):
            pallets.count_documents(REPORT)


@contextlib.contextmanager
def starved(pid):
    cores = sorted(os.sched_getaffinity(0))
    core, neighbour = {cores[pid % len(cores)]}, subprocess.Popen(["sh", "-c", "while :; do :; done"])
    try:
        os.sched_setaffinity(neighbour.pid, core)
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            os.sched_setaffinity(thread, core)
            os.setpriority(os.PRIO_PROCESS, thread, NICENESS)
        yield
    finally:
        neighbour.kill()
        neighbour.wait()


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        pallets = cluster.client().freight.pallets
        pallets.insert_many({"weights": list(range(300))} for _ in range(3000))
        for _ in range(0 if CONTROL else 2):
            threading.Thread(target=report, args=(pallets,), daemon=True).start()
        with Bystander(cluster) as writer:
            time.sleep(6)
            primary, *backups = roles(cluster)
            commands, before, began = [command_of(node) for node in backups], writer.count, time.monotonic()
            with starved(primary["pid"]):
                is_replaced = poll(lambda: any(status_of(command).get("state") == "primary" for command in commands), PATIENCE_S)
                took, writes = time.monotonic() - began, writer.count - before
        line = f"the starved primary {'was replaced' if is_replaced else 'still led'} after {took:.1f} s"
        return took > LATE_S, f"{line}; writes went from {before / 6:.0f} a second to {writes / took:.1f}, and the longest took {writer.longest_s:.1f} s"


run(finding)
