"""A cluster with one known bottleneck, and the Go job that loads it."""

import argparse
import contextlib
import dataclasses
import itertools
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any

from benchmarks.slice import cores, network
from benchmarks.slice.run import JOB, PORT
from drills.cluster import Cluster
from drills.staging import require

# What the Go job prints.
Report = dict[str, Any]
CONNECTIONS_AT_START = 2000


@dataclasses.dataclass(frozen=True)
class Shape:
    groups: int
    routers: int = 2
    router_threads: int = 2
    # Which process has only one core: `g0`'s primary, or the first router.
    narrow: str | None = None
    # The part of that core which is taken from it, so that it fills before the job or the machine does.
    stolen: float = 0
    round_trip_ms: float = 0


class Rig:
    def __init__(self, cluster: Cluster, job_cores: list[int]):
        self.cluster, self._job_cores, self._runs = cluster, job_cores, itertools.count()

    def run(self, clients: int, *flags: str, meanwhile: Callable[[], None] = lambda: None) -> Report:
        """Runs the job once, in a new database, and requires a clean audit. `meanwhile` is called as its clock starts."""
        argv = ["taskset", "--cpu-list", ",".join(map(str, self._job_cores)), str(JOB), *flags]
        argv += [f"--uri={self.cluster.uri}?localThresholdMS=1000", "--docs=10000", f"--database=overload_{next(self._runs)}"]
        argv += [f"--clients={clients}", f"--connections={min(clients, CONNECTIONS_AT_START)}"]
        log = self.cluster.scratch / "job.log"
        with log.open("w") as errors, subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=errors, text=True) as job:
            try:
                while job.poll() is None and "Running for" not in log.read_text():
                    time.sleep(0.01)
                require(job.poll() is None, f"the job did not start: {log.read_text()[-1000:]}")
                meanwhile()
                output, _ = job.communicate()
            finally:
                job.kill()
        require(output, f"the job gave no report: {log.read_text()[-1000:]}")
        report = json.loads(output)
        require(job.returncode == 0, f"{report['wrong_answers']} wrong answers; audit: {report['audit']}; {log.read_text()[-1000:]}")
        return report


@contextlib.contextmanager
def rigged(shape: Shape, options: argparse.Namespace) -> Iterator[Rig]:
    settings = {"cache_mib": 256, "log_retention_mib": 64, "router_threads": shape.router_threads, "worker_threads": 2}
    settings |= dict(setting.split("=", 1) for setting in options.set)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(PORT, shape.groups, shape.routers, settings))
        lines = stack.enter_context(network.delayed(cluster, shape.round_trip_ms)).line_pids if shape.round_trip_ms else []
        seating = cores.Seating()
        of_job = seating.take("job", max(1, len(os.sched_getaffinity(0)) * 2 // 5))
        narrow = {"primary": cluster.primary("g0"), "router": cluster.routers()[0], None: None}[shape.narrow]
        if narrow:
            [core] = seating.take("narrow", 1)
            seating.seat(narrow.pid, [core])
            if shape.stolen:
                stack.enter_context(cores.stolen(core, shape.stolen))
        rest = seating.take_rest("rest")
        for pid in lines + [process.pid or 0 for process in cluster.status() if not narrow or process.name != narrow.name]:
            seating.seat(pid, rest)
        stack.enter_context(seating.enforced())
        yield Rig(cluster, of_job)


def steps(*loads: tuple[float, int]) -> str:
    """The job's flag for these multiples of its rate, each for so many seconds."""
    return "--steps=" + ",".join(f"{multiple}x{seconds}" for multiple, seconds in loads)


def per_s(report: Report, kind: str, start: int, end: int | None = None) -> float:
    """The mean of one of the timeline's counts, over these seconds."""
    seconds = report["timeline"][start:end]
    return sum(second[kind] for second in seconds) / len(seconds)


def errors(report: Report) -> int:
    """Leaves out the surplus that the job had not started when its time ran out."""
    return sum(second["failures"] for second in report["timeline"])
