"""Gives each measured thread a core of its own, as it would have a machine. Left alone, Linux stacks them beside idle cores."""

import collections
import contextlib
import math
import multiprocessing
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from drills.cluster import Process

CORES_NEEDED = 32
SECONDARIES_CORES = 5
REPIN_EVERY_S = 0.2
# A hub that has part of a core loses the rest of each such period, as it would to another process.
THEFT_PERIOD_S = 0.003


class Seating:
    """Which cores each process may use. On a machine that is too small, cores are dealt out again from the first."""

    def __init__(self) -> None:
        self._cores = sorted(os.sched_getaffinity(0))
        self._dealt = 0
        self.by_use: dict[str, list[int]] = collections.defaultdict(list)
        self._of_process: dict[int, list[int]] = {}
        self._of_thread: dict[int, list[int]] = {}

    def take(self, use: str, count: int) -> list[int]:
        self._dealt += count
        taken = [self._cores[index % len(self._cores)] for index in range(self._dealt - count, self._dealt)]
        self.by_use[use] += taken
        return taken

    def take_rest(self, use: str) -> list[int]:
        return self.take(use, max(1, len(self._cores) - self._dealt))

    def seat(self, pid: int | None, cores: list[int], main_thread: list[int] | None = None) -> None:
        assert pid and cores, f"process {pid} is not running, or has no cores"
        self._of_process[pid], self._of_thread[pid] = cores, main_thread or cores

    def spread(self, processes: list[Process], cores: list[int]) -> None:
        for number, process in enumerate(processes):
            self.seat(process.pid, [cores[number % len(cores)]])

    @contextlib.contextmanager
    def enforced(self) -> Iterator[None]:
        """A thread that starts later inherits its parent's core, so the threads are pinned again and again."""
        stop = threading.Event()

        def pin_all() -> None:
            pinned: set[int] = set()
            while not stop.wait(REPIN_EVERY_S):
                for pid, cores in self._of_process.items():
                    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                        for thread in set(map(int, os.listdir(f"/proc/{pid}/task"))) - pinned:
                            os.sched_setaffinity(thread, self._of_thread.get(thread, cores))
                            pinned.add(thread)

        pinner = threading.Thread(target=pin_all)
        pinner.start()
        try:
            yield
        finally:
            stop.set()
            pinner.join()
            # This process may have had a seat too, and the next part deals out the cores that it finds.
            os.sched_setaffinity(0, self._cores)


def seat_cluster(seating: Seating, processes: list[Process], hub: Process | None, hub_cores: float) -> list[int]:
    """Returns the hub's cores, of which the first is its deciding thread's. The routers or the nodes get all that are left."""
    routers = [process for process in processes if not process.group]
    nodes = [process for process in processes if process.group]
    if len(routers) == 1:
        seating.seat(routers[0].pid, seating.take("routers", 4))
        seating.spread(nodes, seating.take_rest("nodes"))
        return []
    own = seating.take("hub", math.ceil(hub_cores)) if hub else []
    if hub:
        seating.seat(hub.pid, own[1:] or own, main_thread=own[:1])
    primaries = [node for node in nodes if node.state == "primary" and node.group != "catalog"]
    shared = seating.take("nodes", SECONDARIES_CORES)
    for primary in primaries:
        if primary != hub:
            seating.seat(primary.pid, shared, main_thread=seating.take("deciding", 1))
    for node in nodes:
        if node not in primaries:
            seating.seat(node.pid, shared)
    rest = seating.take_rest("routers")
    for router in routers:
        seating.seat(router.pid, rest)
    return own


@contextlib.contextmanager
def stolen(core: int, share: float) -> Iterator[None]:
    """Keeps every ordinary thread off the core for that share of its time."""
    thief = multiprocessing.get_context("fork").Process(target=_steal, args=(core, share), daemon=True)
    thief.start()
    try:
        yield
    finally:
        thief.kill()
        thief.join()


def _steal(core: int, share: float) -> None:
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    Path("/proc/self/timerslack_ns").write_text("1")
    while True:
        began = time.monotonic()
        while time.monotonic() - began < THEFT_PERIOD_S * share:
            pass
        time.sleep(THEFT_PERIOD_S * (1 - share))
