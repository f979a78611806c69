"""The short runs of docs/performance.md, one line each, with the CPU that each role spent on a write.

    python3 -m benchmarks.headline target/release/waybill five-flat one-512,router_threads=2
    target/benchmarks/venv/bin/python -m benchmarks.headline mongodb one-128 one-512 hot

Every case starts a cluster of its own, which for MongoDB is always one unsharded replica set.
Settings may follow a case's name, after commas. Those that hold processes apart need root.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import tempfile
import time
from typing import Any

from benchmarks.round_trips import HOLD_S, ZONE_HOLD_S, one_millisecond_apart
from benchmarks.storage import KINDS, sample
from drills.cluster import Cluster

# Groups, settings, and the generator with its arguments.
CASES = {
    "five-2000": (5, [], "driver --docs 12000 --rate 2000"),
    "five-flat": (5, [], "driver --docs 12000 --rate 0 --clients 128"),
    "one-128": (1, [], "driver --docs 12000 --rate 0 --clients 128"),
    "one-512": (1, [], "driver --docs 12000 --rate 0 --clients 512"),
    "hot": (5, [], "driver --docs 12000 --rate 0 --clients 64 --workload hot"),
    "contended": (5, [], "driver --docs 12000 --rate 0 --clients 64 --workload contended"),
    "five-5835": (5, [], "bench --docs 12000 --rate 5835"),
    "one-beyond": (1, ["cache_mib=64"], "bench --docs 82000 --rate 0 --clients 1024 --threads 4"),
    "sixty-2000": (60, [], "driver --docs 12000 --rate 2000"),
    "sixty-flat": (60, [], "driver --docs 12000 --rate 0 --clients 128"),
    "apart-even": (5, [], "driver --docs 12000 --rate 5835 --even-items"),
    "apart-busiest": (5, [], "driver --docs 12000 --rate 5835 --busiest 189"),
    "zone-busiest": (5, [], "driver --docs 12000 --rate 5835 --busiest 189"),
}
# In these cases a group's members are 1 ms apart, and packets to and from routers are held for this long.
ROUTER_HOLDS_S = {"apart-even": HOLD_S, "apart-busiest": HOLD_S, "zone-busiest": ZONE_HOLD_S}


def measure(command: list[str], processes: list[dict]) -> tuple[dict, list[dict]]:
    pids = ",".join(str(process["pid"]) for process in processes)
    with tempfile.TemporaryFile() as output:
        generator = subprocess.Popen([*command, "--pids", pids], stdout=output)
        samples = []
        while generator.poll() is None:
            samples.append(sample(processes))
            time.sleep(0.1)
        output.seek(0)
        return json.load(output), samples


def describe(report: dict, samples: list[dict]) -> str:
    began = report["started_unix_ms"]
    first, *_, last = (s for s in samples if began <= s["ms"] <= began + report["seconds"] * 1000)
    writes = report["writes_per_s"] * (last["ms"] - first["ms"]) / 1000
    cpu, machine = last["cpu"] - first["cpu"], last["machine"] - first["machine"]
    roles = [cpu["router"], cpu["primary"], cpu["backup"], sum(cpu[kind] for kind in KINDS.values())]
    faults = report["failures"], report["wrong_answers"], report["audit"].get("error")
    update = report["operations"].get("update", {}).get("p50_ms", 0)
    return (
        f"{report['writes_per_s']:.0f} {report['writes_per_server_cpu_s']:.0f} {update:.2f}"
        f" {report['txn_p50_ms']:.1f}/{report['txn_p99_ms']:.1f} {'+'.join(f'{us / writes:.0f}' for us in roles)}"
        f" {machine['stolen'] / machine['busy']:.0%} {faults if any(faults) else 'clean'}"
    )


def cluster_of(args: argparse.Namespace, groups: int, settings: list[str]) -> Any:
    if args.waybill == "mongodb":
        # Only this needs pymongo.
        from benchmarks.mongodb import ReplicaSet

        return ReplicaSet(args.port)
    cluster = Cluster(args.port, groups, settings=dict(setting.split("=") for setting in settings))
    cluster.binary = args.waybill
    return cluster


def run(case: str, args: argparse.Namespace) -> str:
    name, *extra = case.split(",")
    groups, settings, load = CASES[name]
    generator, *options = load.split()
    program = [args.driver] if generator == "driver" else [args.bench or args.waybill, "bench", "--json", "--quiet"]
    cluster = cluster_of(args, groups, settings + extra)
    hold_s = ROUTER_HOLDS_S.get(name)
    with cluster, one_millisecond_apart(cluster, True, hold_s) if hold_s else contextlib.nullcontext() as round_trips_ms:
        command = [*program, *options, "--uri", cluster.uri, "--seconds", args.seconds, "--keep"]
        report, samples = measure(command, [vars(process) for process in cluster.status()])
    line = describe(report, samples)
    if report["wrong_answers"]:
        line += f" {report['violations']['counts']}, audit {report['audit']['violations']['counts']}"
    if "--busiest" in options:
        line += " item {p50_ms:.1f}/{p99_ms:.1f}".format(**report["operations"]["move_of_busiest_item"])
    if round_trips_ms:
        line += f" rtt {statistics.median(round_trips_ms):.2f}"
    return line


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("waybill", help="a binary, or the word mongodb")
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--driver", default="target/benchmarks/stock-driver")
    parser.add_argument("--bench", help="another build to generate the load, so that two servers get the same")
    parser.add_argument("--seconds", default="4")
    parser.add_argument("--port", type=int, default=7000)
    args = parser.parse_args()
    print("case, writes/s, per CPU-second, update p50, move p50/p99 ms, us a write in routers+primaries+backups+stores, CPU stolen")
    for case in args.cases:
        print(case, run(case, args), flush=True)


if __name__ == "__main__":
    main()
