"""What a standby costs its source, how far it lags, how fast it can apply, and how soon it takes writes. Run it as root, after `make go-tools`.

The source and the main job have half of the cores, and the standby and its follower the rest. The follower reaches the source's routers through
a delay line. The last line is JSON.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import statistics
import subprocess
import time
import timeit
from collections.abc import Iterator

from pymongo import MongoClient

from benchmarks.round_trips import delay_line
from benchmarks.slice.network import enter_namespace
from drills.cluster import Cluster
from drills.launcher import WAYBILL, run, wait_for
from drills.point_in_time import started, until_said
from drills.staging import require, say

PEAK_PER_GROUP = 70_000 / 60
# The routers listen on 127.0.0.1 alone. Swapping the two addresses of a packet to this one makes it reach them, and brings the reply back.
FAR = "127.0.0.2"


@contextlib.contextmanager
def on_cores(cores: list[int]) -> Iterator[None]:
    """The processes that are started meanwhile keep them."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


class Benchmark:
    def __init__(self, args: argparse.Namespace, source: Cluster, standby: Cluster, source_cores: list[int]):
        self.args, self.source, self.standby, self.source_cores = args, source, standby, source_cores
        self.near, self.far, self.runs = MongoClient[dict](source.uri), MongoClient[dict](standby.uri), itertools.count()

    @contextlib.contextmanager
    def job(self, rate: int) -> Iterator[subprocess.Popen]:
        """Yields once its documents are loaded. Its database stays until `clear` drops it."""
        log, load = self.source.scratch / "job.log", ["--rate", rate, "--docs", self.args.docs, "--seconds", self.args.seconds]
        with contextlib.ExitStack() as stack:
            with on_cores(self.source_cores):
                job = stack.enter_context(started(log, "bench", "--uri", self.source.uri, *load, "--database", f"run{next(self.runs)}", "--keep", "--json"))
            until_said(job, log, "writes/s")
            yield job

    def clear(self) -> None:
        for name in self.near.list_database_names():
            if name.startswith("run"):
                self.near.drop_database(name)

    @contextlib.contextmanager
    def following(self, may_warn: bool = False) -> Iterator[None]:
        with started(self.standby.scratch / "follower.log", "standby", "follow", "--from", self.source.uri.replace("127.0.0.1", FAR), "--to", self.standby.uri):
            yield
        log = (self.standby.scratch / "follower.log").read_text()
        require(may_warn or "warning" not in log, log[-1000:])

    def lag(self) -> float:
        return self.far.admin.command("standbyStatus").get("lagSeconds", 1e9)

    def catch_up(self) -> float:
        began = time.monotonic()
        wait_for(lambda: self.lag() < time.monotonic() - began, "the standby to catch up", 600, every_s=0.02)
        return time.monotonic() - began

    def at_the_peak(self, samples_lag: bool) -> dict:
        lags = []
        with self.job(round(self.args.groups * PEAK_PER_GROUP)) as job:
            # The loading of its documents is far beyond the peak.
            end = time.monotonic() + self.args.seconds - 2
            if samples_lag:
                self.catch_up()
            while samples_lag and time.monotonic() < end:
                lags.append(self.lag())
                time.sleep(0.02)
            report = json.loads(job.communicate()[0])
        require(report["failures"] == report["wrong_answers"] == 0, f"the job failed: {report}")
        self.clear()
        return {"move_p99_ms": report["txn_p99_ms"], "lags": lags}

    def followed(self) -> dict:
        with self.following():
            self.catch_up()
            found = self.at_the_peak(True)
        return {"move_p99_followed_ms": found["move_p99_ms"], "lag_p99_s": round(statistics.quantiles(found["lags"], n=100)[98], 2)}

    def round_trip_ms(self) -> float:
        with MongoClient[dict](self.source.uri.replace("127.0.0.1", FAR)) as client:
            return round(1000 * min(timeit.repeat(lambda: client.admin.command("ping"), number=1, repeat=3)), 1)

    def flat_out(self) -> dict:
        """The follower is away from early in the job. Its time to catch up includes its start."""
        with contextlib.ExitStack() as stack:
            with self.following():
                job = stack.enter_context(self.job(0))
                ends_at = time.monotonic() + self.args.seconds - 1
                self.catch_up()
            missed_s = ends_at - (time.monotonic() - self.lag())
            report = json.loads(job.communicate()[0])
        with self.following():
            applied = report["writes_per_s"] * missed_s / self.catch_up()
            self.clear()
        taken = report["writes_per_s"]
        return {"source_writes_per_s": round(taken), "applied_writes_per_s": round(applied), "apply_ratio": round(applied / taken, 2)}

    def fail_over(self) -> float:
        with self.following(may_warn=True), self.job(round(self.args.groups * PEAK_PER_GROUP)):
            self.catch_up()
            self.source.kill(*self.source.status())
            began = time.monotonic()
            run(WAYBILL, "standby", "promote", "--uri", self.standby.uri)
            self.far.first.write.insert_one({})
            return round(time.monotonic() - began, 2)


@contextlib.contextmanager
def fresh_clusters(args: argparse.Namespace, source_cores: list[int]) -> Iterator[Benchmark]:
    with contextlib.ExitStack() as stack:
        with on_cores(source_cores):
            source = stack.enter_context(Cluster(28300, args.groups))
        standby = stack.enter_context(Cluster(28310, args.groups))
        device, _ = stack.enter_context(delay_line(args.round_trip_ms / 2000))
        rule = f'ip daddr {FAR} ip saddr set {FAR} ip daddr set 127.0.0.1 fwd to "{device}"'
        stack.enter_context(source.firewall.rules("netdev", 'ingress device "lo"', [rule]))
        yield Benchmark(args, source, standby, source_cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=3, help="in each cluster")
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--seconds", type=int, default=20, help="of each run")
    parser.add_argument("--docs", type=int, default=3000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only-peak", action="store_true")
    args = parser.parse_args()
    enter_namespace()
    cores = sorted(os.sched_getaffinity(0))
    source_cores = cores[: len(cores) // 2]
    os.sched_setaffinity(0, cores[len(cores) // 2 :])
    figures = collections.defaultdict(list)
    for _ in range(args.runs):
        # A source goes on recording its changes for a standby that is away, so each run has clusters of its own.
        with fresh_clusters(args, source_cores) as benchmark:
            found = {"move_p99_alone_ms": benchmark.at_the_peak(False)["move_p99_ms"]}
        with fresh_clusters(args, source_cores) as benchmark:
            found |= {"round_trip_ms": benchmark.round_trip_ms(), **benchmark.followed()}
            if not args.only_peak:
                found |= benchmark.flat_out() | {"first_write_s": benchmark.fail_over()}
        say(json.dumps(found))
        for name, value in found.items():
            figures[name].append(value)
    alone, followed = (statistics.median(figures[f"move_p99_{it}_ms"]) for it in ("alone", "followed"))
    print(json.dumps({**figures, "move_p99_ratio": round(followed / alone, 2)}))


if __name__ == "__main__":
    main()
