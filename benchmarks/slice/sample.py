"""The counters of a running cluster at one moment, and the rates between two such moments."""

import collections
import concurrent.futures
import contextlib
import os
import re
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from benchmarks.slice.network import Network
from drills.cluster import Process

COUNTER = re.compile(r"^(?:waybill_)?(\w+)_total(?:\{.*\})? (\S+)$", re.MULTILINE)
IDLE_TICKS = re.compile(r"^cpu(\d+) \d+ \d+ \d+ (\d+) (\d+)", re.MULTILINE)
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# A thread that uses less of a core is left out of the report.
LOAD_SHOWN_MIN = 0.02


@dataclass(frozen=True)
class ThreadTime:
    name: str
    running_s: float
    waiting_s: float
    # How often it has been given a core.
    runs: int


@dataclass(frozen=True)
class Sample:
    at_s: float
    packets: dict[str, int]
    # Each of these is by the process's name.
    counters: dict[str, dict[str, float]]
    threads: dict[str, dict[int, ThreadTime]]
    # By the core's number, since the machine started.
    idle_s: dict[int, float]
    stolen_s: float

    @staticmethod
    def take(processes: list[Process], network: Network, watched: dict[str, int]) -> "Sample":
        threads = {name: _thread_times(pid) for name, pid in watched.items()}
        at_s, idle_s, packets = time.monotonic(), _idle_times(), network.packets()
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            counters = dict(zip((process.name for process in processes), pool.map(counters_of, processes), strict=True))
        return Sample(at_s, packets, counters, threads, idle_s, _stolen_time())


@dataclass(frozen=True)
class Interval:
    before: Sample
    after: Sample

    @property
    def seconds(self) -> float:
        return self.after.at_s - self.before.at_s

    def packets_per_s(self) -> dict[str, float]:
        return {path: (count - self.before.packets[path]) / self.seconds for path, count in self.after.packets.items()}

    def per_s(self, counter: str, processes: list[Process]) -> float | None:
        """It is None for a build that lacks the counter."""
        pairs = [(self.before.counters[process.name], self.after.counters[process.name]) for process in processes]
        gains = [after[counter] - before.get(counter, 0) for before, after in pairs if counter in after]
        return sum(gains) / self.seconds if gains else None

    def cores_stolen(self) -> float:
        return (self.after.stolen_s - self.before.stolen_s) / self.seconds

    def core_loads(self, cores: list[int]) -> dict[str, float]:
        loads = [1 - (self.after.idle_s[core] - self.before.idle_s[core]) / self.seconds for core in cores]
        return {"mean": sum(loads) / len(loads), "max": max(loads)}

    def wake_ups_per_s(self, name: str) -> float:
        before, after = (sum(thread.runs for thread in sample.threads[name].values()) for sample in (self.before, self.after))
        return (after - before) / self.seconds

    def thread_loads(self, name: str) -> list[dict[str, str | float]]:
        """For each busy thread, the share of the time in which it ran, and in which it waited for a core."""
        loads: list[dict[str, str | float]] = []
        for thread, after in self.after.threads[name].items():
            before = self.before.threads[name].get(thread, ThreadTime(after.name, 0, 0, 0))
            running, waiting = after.running_s - before.running_s, after.waiting_s - before.waiting_s
            if running / self.seconds >= LOAD_SHOWN_MIN:
                loads.append({"thread": after.name, "running": running / self.seconds, "waiting": waiting / self.seconds})
        return loads


def counters_of(process: Process) -> dict[str, float]:
    found: dict[str, float] = collections.defaultdict(float)
    for name, value in COUNTER.findall(DIRECT.open(f"{process.http}/metrics", timeout=30).read().decode()):
        found[name] += float(value)
    return found


def _idle_times() -> dict[int, float]:
    ticks = IDLE_TICKS.findall(Path("/proc/stat").read_text())
    return {int(core): (int(idle) + int(awaiting_disk)) / os.sysconf("SC_CLK_TCK") for core, idle, awaiting_disk in ticks}


def _stolen_time() -> float:
    """The seconds for which this virtual machine's cores have waited for its host's."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def _thread_times(pid: int) -> dict[int, ThreadTime]:
    found = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        # A thread may end meanwhile.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            running_ns, waiting_ns, runs = map(int, (task / "schedstat").read_text().split())
            name = "main" if task.name == str(pid) else (task / "comm").read_text().strip()
            found[int(task.name)] = ThreadTime(name, running_ns / 1e9, waiting_ns / 1e9, runs)
    return found
