"""One run: a fresh cluster, one load generator against it, and the figures that we keep."""

import contextlib
import dataclasses
import json
import math
import os
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks.mongodb import ReplicaSet
from benchmarks.round_trips import one_millisecond_apart
from drills.cluster import Cluster
from drills.launcher import REPOSITORY, ClusterError

WAYBILL = os.environ.get("WAYBILL") or str(REPOSITORY / "target/release/waybill")
STOCK_DRIVER = REPOSITORY / "target/benchmarks/stock-driver"
GROUPS = 5
KILL_AT_S = 5
FIGURES = ["writes_per_s", "writes_per_server_cpu_s", "txn_p50_ms", "txn_p99_ms"]
FIGURES += ["txn_retries", "txn_attempts_max", "failures"]


@dataclasses.dataclass(frozen=True)
class System:
    """MongoDB if it has no `binary`."""

    name: str
    port: int
    binary: str | None = None
    settings: dict = dataclasses.field(default_factory=dict)

    def cluster(self) -> Cluster | ReplicaSet:
        if not self.binary:
            return ReplicaSet(self.port)
        cluster = Cluster(self.port, groups=GROUPS, settings=self.settings)
        cluster.binary = self.binary
        return cluster


@dataclasses.dataclass(frozen=True)
class Load:
    seconds: int
    workload: str = "peak"
    # 0 is flat out.
    rate: int = 0
    clients: int | None = None
    # "bench" is `waybill bench`, always the same binary whichever system is measured. "stock" is the Go driver.
    driver: str = "bench"
    # "kill" or "freeze" a primary, "burst" to twice the rate, "flood" past capacity, or keep replicas "apart".
    event: str | None = None

    def argv(self, uri: str, pids: list[int]) -> list[str]:
        argv = [STOCK_DRIVER] if self.driver == "stock" else [WAYBILL, "bench", "--json", "--keep"]
        argv += ["--uri", uri, "--pids", ",".join(map(str, pids))]
        argv += ["--workload", self.workload, "--rate", self.rate, "--seconds", self.seconds]
        if self.clients:
            argv += ["--clients", self.clients]
        if self.event == "burst":
            argv += ["--burst", 5]
        if self.driver == "bench" and self.rate:
            # Enough that the generator's own queues stay out of the tail.
            busiest = self.rate * (2 if self.event == "burst" else 1) * (1 if self.workload == "peak" else 3)
            argv += ["--threads", min(math.ceil(busiest / 6000), max(1, os.cpu_count() // 4))]
        return [str(word) for word in argv]

    def environment(self) -> dict:
        """Go's collector takes every core that it may, and would stall the servers beside it every two seconds."""
        return os.environ | ({"GOMAXPROCS": str(max(2, os.cpu_count() // 2))} if self.rate else {})


def measure(system: System, load: Load) -> dict:
    """A wrong answer or an unfinished audit is an error: such a run has no speed."""
    with system.cluster() as cluster, contextlib.ExitStack() as stack:
        pids = [process.pid for process in cluster.status()]
        victim = cluster.primary("g0")
        round_trips_ms = stack.enter_context(one_millisecond_apart(cluster)) if load.event == "apart" else None
        memory_mib = stack.enter_context(watching_memory(pids))
        stolen_before_s = _stolen_s()
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        generator = stack.enter_context(subprocess.Popen(load.argv(cluster.uri, pids), env=load.environment(), **pipes))
        stack.callback(generator.kill)
        if load.event in ("kill", "freeze"):
            next(line for line in generator.stderr if line.startswith("Running"))
            time.sleep(KILL_AT_S)
            killed_unix_ms = time.time() * 1000
            os.kill(victim.pid, signal.SIGKILL if load.event == "kill" else signal.SIGSTOP)
        output, complaints = generator.communicate()
        stolen_s = _stolen_s() - stolen_before_s
    if generator.returncode == 1 and system.name == "mongodb" and _only_missed_rows(output):
        print("MongoDB's index scan missed a document whose key was changing, as its manual allows", file=sys.stderr)
    elif generator.returncode != 0:
        raise ClusterError(f"{system.name}, {load}: exit {generator.returncode}\n{complaints[-600:]}\n{output[:3000]}")

    report = json.loads(output)
    figures = {name: report[name] for name in FIGURES} | {"memory_mib": max(memory_mib), "stolen_s": stolen_s}
    if report["failures"]:
        print(report.get("errors") or complaints, file=sys.stderr)
    if load.event == "flood":
        figures |= {"memory_mib_every_5_s": memory_mib[::10]}
        figures |= {"writes_every_5_s": [second["writes"] for second in report["timeline"][2::5]]}
    if load.event in ("kill", "freeze"):
        figures |= _failover_figures(report, killed_unix_ms)
    if load.event == "burst":
        figures |= {"drain_ms": report["burst"]["drain_ms"], "burst_p99_ms": report["burst"]["txn_p99_ms"]}
    if load.event == "apart":
        percentiles = statistics.quantiles(round_trips_ms, n=100)
        figures |= {"round_trip_p50_ms": percentiles[49], "round_trip_p99_ms": percentiles[98]}
    return {name: _rounded(value) for name, value in figures.items()}


def _only_missed_rows(output: str) -> bool:
    """Outside a snapshot, MongoDB does not read at one time. Waybill is never excused."""
    report = json.loads(output or "{}")
    kinds = report.get("violations", {}).get("counts", {})
    return list(kinds) == ["missing_document"] and not report["audit"]["violations"]["counts"]


def _failover_figures(report: dict, killed_unix_ms: float) -> dict:
    group = next(group for group in report["groups"] if group["name"] == "g0" or len(report["groups"]) == 1)
    timeline = report["timeline"][: round(report["seconds"])]
    return {
        "killed_at_s": (killed_unix_ms - report["started_unix_ms"]) / 1000,
        "gap_ms": group["longest_gap_ms"],
        "avoiding_p99_ms": group["txn_avoiding_p99_after_gap_ms"],
        "writes_by_second": [second["writes"] for second in timeline],
        "p99_ms_by_second": [second["txn_p99_ms"] for second in timeline],
    }


def _stolen_s() -> float:
    """How long this virtual machine's processors have waited for its host, all together."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def _rounded(value):
    """To three significant figures, or a whole number."""
    if isinstance(value, list):
        return [_rounded(entry) for entry in value]
    if isinstance(value, float):
        return round(value) if value >= 100 else float(f"{value:.3g}")
    return value


@contextlib.contextmanager
def watching_memory(pids: list[int]) -> Iterator[list[float]]:
    """Yields a list that fills with the processes' total resident memory in MiB, twice a second."""
    samples, stop = [], threading.Event()

    def resident_mib(pid: int) -> float:
        with contextlib.suppress(OSError):
            return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 2**20
        return 0.0

    def watch() -> None:
        while not stop.wait(0.5):
            samples.append(sum(map(resident_mib, pids)))

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield samples
    finally:
        stop.set()
        watcher.join()
