"""A hundred kinds of ordinary work, on Waybill and on MongoDB, with the answers compared.

    python -m benchmarks.breadth --documents 200000 --groups 1 --only '^page'

One group is measured against a replica set, and more against as many shards. Each figure is Waybill's time over MongoDB's.
The kinds are in stock-driver/breadth. `make bench-tools` builds that, and installs MongoDB.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from benchmarks.measure import WAYBILL, System
from benchmarks.mongodb import ReplicaSet, ShardedCluster
from benchmarks.results import Results
from drills.cluster import Cluster
from drills.launcher import REPOSITORY, ClusterError

PROGRAM = REPOSITORY / "target/benchmarks/breadth"
RUNS = "breadth.jsonl"
# Writes a second, with as many reads. Sharded MongoDB cannot keep up with many more.
MAIN_JOB_RATE = 500


@dataclasses.dataclass(frozen=True)
class Scope:
    documents: Sequence[int] = (20_000, 200_000)
    groups: Sequence[int] = (1, 3)
    traffic: Sequence[str] = ("quiet", "busy")
    only: str = ""
    budget: str = "300ms"
    seed: int = 1


def run_all(systems: list[System], results: Results, scope: Scope) -> None:
    for documents, groups, system in itertools.product(scope.documents, scope.groups, systems):
        with _cluster(system, groups) as cluster:
            argv = [str(PROGRAM), f"--uri={cluster.uri}", f"--documents={documents}", f"--sharded={groups > 1}"]
            argv += [f"--seed={scope.seed}", f"--only={scope.only}", f"--budget={scope.budget}"]
            subprocess.run([*argv, "--load"], check=True)
            for traffic in scope.traffic:
                setting = f"{documents:,}, {groups} {'group' if groups == 1 else 'groups'}, {traffic}"
                print(f"breadth: {system.name}, {setting}", file=sys.stderr)
                with _main_job(cluster.uri) if traffic == "busy" else contextlib.nullcontext():
                    lines = subprocess.run(argv, stdout=subprocess.PIPE, check=True).stdout.splitlines()
                for line in lines:
                    results.add({"system": system.name, "setting": setting} | json.loads(line))


def _cluster(system: System, groups: int) -> Cluster | ReplicaSet | ShardedCluster:
    if not system.binary:
        return ReplicaSet(system.port) if groups == 1 else ShardedCluster(system.port, groups)
    cluster = Cluster(system.port, groups=groups, routers=1, settings=system.settings)
    cluster.binary = system.binary
    return cluster


@contextlib.contextmanager
def _main_job(uri: str) -> Iterator[None]:
    argv = [WAYBILL, "bench", "--uri", uri, "--rate", str(MAIN_JOB_RATE), "--seconds", "36000", "--docs", "10000"]
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as job:
        try:
            next((line for line in job.stderr or [] if line.startswith("Running")), None)
            yield
            if job.poll() is not None:
                raise ClusterError(f"the main job ended early, with status {job.returncode}")
        finally:
            job.kill()


def _pairs(results: Results) -> Iterator[tuple[dict, dict]]:
    """The latest run of each kind on each other system, with MongoDB's."""
    latest = {(run["system"], run["setting"], run["name"]): run for run in results.runs}
    for (system, setting, name), run in latest.items():
        if system != "mongodb" and (peer := latest.get(("mongodb", setting, name))):
            yield run, peer


def disagreements(results: Results) -> list[str]:
    return [
        f"{run['name']} ({run['setting']}): {run['system']}'s answers are not MongoDB's"
        for run, peer in _pairs(results)
        if any(ours != theirs for ours, theirs in zip(run["answers"], peer["answers"], strict=False))
    ]


def summarise(results: Results) -> str:
    """A table with the worst kind first."""
    ratios: dict[str, dict[str, float]] = {}
    cells, reads = {}, {run["name"] for run in results.select(is_read=True)}
    for run, peer in _pairs(results):
        column, ratio = f"{run['system']}, {run['setting']}", run["ms"] / peer["ms"]
        ratios.setdefault(column, {})[run["name"]] = ratio
        cells[column, run["name"]] = f"{ratio:.2f} ({run['ms']:.4g} ms)"
    if not ratios:
        return ""
    names = {name for _, name in cells}

    def means(chosen: set[str]) -> list[str]:
        columns = ([ratio for name, ratio in column.items() if name in chosen] for column in ratios.values())
        return [f"**{statistics.geometric_mean(column):.2f}**" if column else "" for column in columns]

    worst_first = sorted(names, key=lambda name: -max(column.get(name, 0) for column in ratios.values()))
    rows = [["Time over MongoDB's", *ratios], ["---", *["--:"] * len(ratios)]]
    rows += [["Geometric mean of all", *means(names)], ["Geometric mean of the reads", *means(reads)]]
    rows += [[name, *(cells.get((column, name), "") for column in ratios)] for name in worst_first]
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    fresh = REPOSITORY / "target/benchmarks" / time.strftime("%Y%m%d-%H%M%S")
    parser.add_argument("--systems", nargs="*", choices=["waybill", "baseline", "mongodb"], default=["waybill", "mongodb"])
    parser.add_argument("--baseline", metavar="BINARY", help="another build of Waybill")
    parser.add_argument("--documents", type=int, nargs="+", default=Scope.documents, help="at least 10,000")
    parser.add_argument("--groups", type=int, nargs="+", default=Scope.groups)
    parser.add_argument("--traffic", nargs="+", choices=Scope.traffic, default=Scope.traffic, help="busy: beside the main job")
    parser.add_argument("--only", default=Scope.only, help="a pattern for the names of the kinds to run")
    parser.add_argument("--budget", default=Scope.budget, help="how long to repeat each read for")
    parser.add_argument("--seed", type=int, default=Scope.seed)
    parser.add_argument("--port", type=int, default=27600)
    parser.add_argument("--output", type=Path, default=fresh, help="a directory; runs already there are added to")
    args = parser.parse_args()
    if "baseline" in args.systems and not args.baseline:
        parser.error("the baseline needs --baseline")
    if min(args.documents) < 10_000:
        parser.error("some kinds need 10,000 documents")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    args.output.mkdir(parents=True, exist_ok=True)
    results, binaries = Results(args.output / RUNS), {"waybill": WAYBILL, "baseline": args.baseline, "mongodb": None}
    scope = Scope(args.documents, args.groups, args.traffic, args.only, args.budget, args.seed)
    run_all([System(name, args.port, binaries[name]) for name in args.systems], results, scope)
    print(summarise(results))
    sys.exit("\n".join(disagreements(results)) or None)


if __name__ == "__main__":
    main()
