"""Running one part of the slice."""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from typing import IO, Any

from benchmarks.slice import cores, network
from benchmarks.slice.parts import GROUPS, HOLD_FROM_PER_S, ROUTER_THREADS, Part
from benchmarks.slice.sample import Interval, Sample
from drills.cluster import Cluster, Process
from drills.launcher import REPOSITORY, WAYBILL, ClusterError, run

JOB = REPOSITORY / "target/benchmarks/stock-driver"
PORT = 27017
# The load rises by these multiples, for so many seconds each, since a cold start at the whole of it leaves a backlog.
WARM_UP = ((0.2, 2), (0.6, 2), (1, 2))
WARM_UP_S = sum(seconds for _, seconds in WARM_UP)
JOB_CORES = 5
CONNECTIONS_AT_START = 2000
PRIMARY_COUNTERS = ("statements", "pages", "entries_proposed", "lock_waits", "wounds", "backlogged", "overloaded")


def run_part(part: Part, options: argparse.Namespace) -> dict[str, Any]:
    settings = {"cache_mib": 2048 // part.groups, "log_retention_mib": 64, "router_threads": ROUTER_THREADS, "worker_threads": 2}
    # A router with a few of the groups has as few of the messages, and must count as busy when it would at full size.
    if "link_hold_from_per_s" in run(WAYBILL, "router", "--help"):
        settings["link_hold_from_per_s"] = HOLD_FROM_PER_S * part.groups // GROUPS
    settings |= dict(setting.split("=", 1) for setting in options.set)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(PORT, part.groups, part.routers, settings))
        delays = stack.enter_context(network.delayed(cluster, options.round_trip_ms))
        job = stack.enter_context(_job(cluster, part, options))
        hub_group = _await_start(job)

        processes = cluster.status()
        primaries = [process for process in processes if process.state == "primary" and process.group != "catalog"]
        hub = next((primary for primary in primaries if primary.group == hub_group), None)
        cores_by_use = _pin(stack, processes, hub, options.hub_cores, job.pid, delays.line_pids)
        router = next(process for process in processes if not process.group)
        watched = {"primary": hub or primaries[0], "router": router}
        pids = {name: process.pid or 0 for name, process in watched.items()}

        time.sleep(max(0, job.began_s + WARM_UP_S - time.monotonic()))
        delays.round_trips_ms.clear()
        before = Sample.take(processes, delays, pids)
        time.sleep(max(0, job.began_s + WARM_UP_S + options.seconds - time.monotonic()))
        interval, round_trip_ms = Interval(before, Sample.take(processes, delays, pids)), delays.round_trip_ms()
        assert job.stdout
        report = json.load(job.stdout)

    figures = _figures(report, interval, processes) | {"round_trip_ms": round_trip_ms, "cores_stolen": interval.cores_stolen()}
    figures["primary_per_s"] = {counter: interval.per_s(counter, [watched["primary"]]) for counter in PRIMARY_COUNTERS}
    figures["cores"] = {use: interval.core_loads(numbers) for use, numbers in cores_by_use.items()}
    figures["wake_ups_per_s"] = {name: interval.wake_ups_per_s(name) for name in pids}
    return figures | {"threads": {name: interval.thread_loads(name) for name in pids}}


class _Job(subprocess.Popen[str]):
    began_s = 0.0


@contextlib.contextmanager
def _job(cluster: Cluster, part: Part, options: argparse.Namespace) -> Iterator[_Job]:
    steps = ",".join(f"{multiple}x{seconds}" for multiple, seconds in (*WARM_UP, (1, options.seconds)))
    flags = [f"--uri={cluster.uri}?localThresholdMS=1000", f"--steps={steps}", "--keep", "--docs=30000"]
    flags += [f"--clients={options.clients}", f"--connections={CONNECTIONS_AT_START}", *part.job_flags(options.multiple, options.busiest)]
    environment = os.environ | {"GOMAXPROCS": str(JOB_CORES)}
    with _Job([JOB, *flags], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=environment) as job:
        try:
            yield job
        finally:
            job.kill()


def _await_start(job: _Job) -> str | None:
    """Returns the hub's group, if the job names one. What the job says later is passed on."""

    def pass_on(lines: IO[str]) -> None:
        sys.stderr.writelines(line for line in lines if "Auditing" not in line)

    assert job.stderr
    hub_group, line = None, ""
    for line in job.stderr:
        if "The hub is in" in line:
            hub_group = line.split()[-1]
        elif "Running for" in line:
            job.began_s = time.monotonic()
            threading.Thread(target=pass_on, args=(job.stderr,), daemon=True).start()
            return hub_group
    raise ClusterError(f"the job did not start: {line}")


def _pin(
    stack: contextlib.ExitStack, processes: list[Process], hub: Process | None, hub_cores: float, job: int, lines: list[int]
) -> dict[str, list[int]]:
    seating = cores.Seating()
    for line in lines:
        seating.seat(line, seating.take("delay_lines", 1))
    of_job = seating.take("job", JOB_CORES)
    for pid in (job, os.getpid()):
        seating.seat(pid, of_job)
    of_hub = cores.seat_cluster(seating, processes, hub, hub_cores)
    if of_hub and len(of_hub) > hub_cores:
        stack.enter_context(cores.stolen(of_hub[0], len(of_hub) - hub_cores))
    stack.enter_context(seating.enforced())
    return seating.by_use


def _figures(report: dict[str, Any], interval: Interval, processes: list[Process]) -> dict[str, Any]:
    step, timeline = report["steps"][-1], report["timeline"][WARM_UP_S:]
    done = {kind: sum(second[kind] for second in timeline) / len(timeline) for kind in ("writes", "txns", "busiest_txns", "reads")}
    writes = max(done["writes"], 1)
    packets = {path: rate / writes for path, rate in interval.packets_per_s().items()}
    counters = {"requests": "node_requests", "entries": "entries_proposed", "syncs": "log_syncs", "cpu_s": "process_cpu_seconds"}
    rates = {name: interval.per_s(counter, processes) for name, counter in counters.items()}
    moves = {kind: _without_counts(step[kind]) for kind in ("other_items", "busiest_item")}
    return {
        **{f"{kind}_per_s": rate for kind, rate in done.items()},
        "txns_offered_per_s": step["operations"]["move"]["count"] / len(timeline),
        "backlog_at_end": timeline[-1]["backlog"],
        **{key: step[key] for key in ("txn_p50_ms", "txn_p99_ms", "txn_retries")},
        **moves,
        "p50_ms": {name: operation["p50_ms"] for name, operation in step["operations"].items()},
        "packets_per_write": sum(packets.values()),
        "packets_per_write_by_path": packets,
        **{f"{name}_per_write": rate and rate / writes for name, rate in rates.items()},
        **{key: report[key] for key in ("failures", "wrong_answers")},
        "audit_error": report["audit"].get("error"),
    }


def _without_counts(moves: dict[str, Any]) -> dict[str, Any]:
    return {key: moves[key] for key in ("p50_ms", "p99_ms", "median_phases_ms", "p99_phases_ms")}
