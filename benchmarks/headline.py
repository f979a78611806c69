"""The short runs of docs/performance.md, one line each, with the CPU that each role spent on a write.

    python3 -m benchmarks.headline target/release/waybill five-flat one-512,router_threads=2

Every case starts a cluster of its own. Settings may follow its name, after commas.
"""

import argparse
import json
import subprocess
import tempfile
import time

from benchmarks.storage import KINDS, sample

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
}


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
    cpu = last["cpu"] - first["cpu"]
    roles = [cpu["router"], cpu["primary"], cpu["backup"], sum(cpu[kind] for kind in KINDS.values())]
    faults = report["failures"], report["wrong_answers"], report["audit"].get("error")
    return (
        f"{report['writes_per_s']:.0f} {report['writes_per_server_cpu_s']:.0f}"
        f" {report['txn_p50_ms']:.1f}/{report['txn_p99_ms']:.1f} {'+'.join(f'{us / writes:.0f}' for us in roles)}"
        f" {faults if any(faults) else 'clean'}"
    )


def run(case: str, args: argparse.Namespace) -> str:
    name, *extra = case.split(",")
    groups, settings, load = CASES[name]
    generator, *options = load.split()
    program = [args.driver] if generator == "driver" else [args.bench or args.waybill, "bench", "--json", "--quiet"]
    with tempfile.TemporaryDirectory() as directory:

        def cluster(*words: str) -> str:
            command = [args.waybill, "cluster", *words, "--dir", directory]
            return subprocess.run(command, check=True, capture_output=True, text=True).stdout

        started = cluster("up", f"--groups={groups}", "--detach", f"--port={args.port}", *(f"--set={s}" for s in settings + extra))
        try:
            uri = next(word for word in started.split() if word.startswith("mongodb://"))
            processes = json.loads(cluster("status", "--json"))["processes"]
            return describe(*measure([*program, *options, "--uri", uri, "--seconds", args.seconds, "--keep"], processes))
        finally:
            cluster("down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("waybill")
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--driver", default="target/benchmarks/stock-driver")
    parser.add_argument("--bench", help="another build to generate the load, so that two servers get the same")
    parser.add_argument("--seconds", default="4")
    parser.add_argument("--port", default="7000")
    args = parser.parse_args()
    print("case, writes/s, per CPU-second, move p50/p99 ms, us a write in routers+primaries+backups+stores")
    for case in args.cases:
        print(case, run(case, args), flush=True)


if __name__ == "__main__":
    main()
