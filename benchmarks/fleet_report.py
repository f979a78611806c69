"""Sums up runs on many machines, and draws them.

    python -m benchmarks.fleet_report add runs.jsonl --name peak report.json */usage.jsonl [--fault UNIX_S+LENGTH_S:WHAT]...
    python -m benchmarks.fleet_report plot runs.jsonl DIRECTORY
    python -m benchmarks.fleet_report phases report.json grow.log drain.log

`report.json` is the first generator's from `waybill bench`, or the Go job's from `stock-driver merge`. Each
`usage.jsonl` is one machine's, from `fleet.py`. Only `waybill bench` knows the groups, which `--fault` needs. `phases` is for
the Go job, and takes what `fleet.py grow` and `drain` printed.
"""

import argparse
import collections
import itertools
import json
from pathlib import Path

GATE_S = 30
# A cluster has recovered once so many seconds in a row have a move p99 below this.
RECOVERED_S, RECOVERED_P99_MS = 5, 100
WARM_UP_S = 10
KEPT = """rate docs generators clients seconds load_s writes_per_s reads_per_s txn_p50_ms txn_p99_ms txn_p999_ms txn_retries
write_p50_ms write_p99_ms read_p50_ms read_p99_ms failures wrong_answers longest_gap_ms wide job backlog_max
waited_for_client waited_for_connection""".split()


def usage(files: list[Path], start: float, end: float) -> dict:
    """Mean cores in use between the two times, by role and for whole machines, and the most memory of any process."""
    cores, mib = collections.Counter(), collections.Counter()
    for file in files:
        samples = [json.loads(line) for line in file.read_text().splitlines() if line.endswith("}")]
        samples = [sample for sample in samples if start <= sample["unix_s"] <= end]
        for before, after in itertools.pairwise(samples):
            length = samples[-1]["unix_s"] - samples[0]["unix_s"]
            earlier = {pid: cpu_s for pid, _, cpu_s, _ in before["processes"]}
            cores["machines"] += max(0, after["busy_s"] - before["busy_s"]) / length
            for pid, role, cpu_s, resident_mib in after["processes"]:
                cores[role] += (cpu_s - earlier.get(pid, 0)) / length
                mib[role] = max(mib[role], resident_mib)
    return {"cores": {role: round(count, 1) for role, count in cores.items()}, "most_mib": mib}


def recovery_s(timeline: list[dict]) -> int | None:
    is_well = [(second["txn_p99_ms"] or RECOVERED_P99_MS) < RECOVERED_P99_MS for second in timeline]
    return next((at for at in range(len(is_well)) if is_well[at : at + RECOVERED_S] == [True] * RECOVERED_S), None)


def fault(report: dict, text: str) -> dict:
    when, what = text.split(":", 1)
    unix_s, length_s = map(float, when.split("+"))
    at = unix_s - report["started_unix_ms"] / 1000
    began = lambda outage: (outage["began_unix_ms"] - report["started_unix_ms"]) / 1000
    outages = [outage for outage in report["outages"] if at - 2 <= began(outage) <= at + GATE_S]
    worst = max(outages, key=lambda outage: outage["longest_gap_ms"], default={})
    window = report["timeline"][int(at) : int(at) + GATE_S]
    due = sum(second["txns_due"] for second in window)
    return {
        "what": what,
        "at_s": round(at, 1),
        "length_s": length_s,
        "recovered_after_s": recovery_s(report["timeline"][int(at + length_s) :]),
        "groups_silent": len(worst.get("groups", [])),
        "longest_gap_ms": worst.get("longest_gap_ms"),
        "txn_avoiding_p99_ms": worst.get("txn_avoiding_p99_ms"),
        "share_over_50_ms": round(sum(second["txns_over_50_ms"] for second in window) / due, 4),
        "failures": sum(second["failures"] for second in window),
    }


def add(args) -> None:
    report = json.loads(args.report.read_text())
    start = report["started_unix_ms"] / 1000
    run = {"name": args.name, "groups": len(report.get("groups", [])), **{key: report[key] for key in KEPT if key in report}}
    run |= usage(args.usage, start, start + report["seconds"])
    run["server_cpu_us_per_write"] = round((run["cores"]["node"] + run["cores"]["router"]) * 1e6 / run["writes_per_s"])
    run["writes_per_server_cpu_s"] = round(1e6 / run["server_cpu_us_per_write"])
    run["operations"] = {name: [it["count"], it["p50_ms"], it["p99_ms"]] for name, it in report["operations"].items()}
    run["audit"] = {**report["audit"], "violations": report["audit"].get("violations", {}).get("counts")}
    run["faults"] = [fault(report, text) for text in args.fault]
    print(json.dumps(run))
    run["writes_by_second"] = [second["writes"] for second in report["timeline"]]
    run["p99_ms_by_second"] = [round(second["txn_p99_ms"] or 0, 1) for second in report["timeline"]]
    with args.runs.open("a") as runs:
        print(json.dumps(run, separators=(",", ":")), file=runs)


def phases(args) -> None:
    """The latency of all the moves that were due in each log's span of time, and before, between and after them."""
    report = json.loads(args.report.read_text())
    start, timeline = report["started_unix_ms"] / 1000, report["timeline"]
    spans, calm_from = [], WARM_UP_S
    for log in args.logs:
        times = [int(float(line.split()[0]) - start) for line in log.read_text().splitlines()]
        spans += [("calm", calm_from, times[0] - 1), (log.stem, times[0] - 1, times[-1] + 1)]
        calm_from = times[-1] + 1
    for name, first, end in [*spans, ("calm", calm_from, len(timeline))]:
        seconds = timeline[first:end]
        counts = collections.Counter()
        for second in seconds:
            counts.update({int(us): count for us, count in second["txn_histogram_us"].items()})
        if latencies := sorted(counts.elements()):
            p50, p99, p999 = (latencies[int(len(latencies) * share)] / 1000 for share in (0.5, 0.99, 0.999))
            print(
                f"{name:8} from {first:3} s for {len(seconds):3} s: p50 {p50:.1f} ms, p99 {p99:.1f}, p99.9 {p999:.1f};",
                f"worst second's p99 {max(second['txn_p99_ms'] for second in seconds):.1f};",
                f"{sum(second['failures'] for second in seconds)} failures",
            )


def plot(args) -> None:
    from benchmarks import plots

    runs = [json.loads(line) for line in args.runs.read_text().splitlines()]
    if growth := [run for run in runs if run["name"] == "growth"]:
        plots.growth(growth).savefig(args.directory / "growth.png", dpi=110)
    for run in runs:
        if run["faults"] or run["seconds"] >= 600:
            plots.timeline(run).savefig(args.directory / f"{run['name']}.png", dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = parser.add_subparsers(required=True)
    adding, plotting = steps.add_parser("add"), steps.add_parser("plot")
    for step_parser, step in [(adding, add), (plotting, plot)]:
        step_parser.set_defaults(step=step)
        step_parser.add_argument("runs", type=Path)
    adding.add_argument("--name", required=True, help="of its plot; runs named `growth` are plotted against groups")
    adding.add_argument("--fault", action="append", default=[], metavar="UNIX_S+LENGTH_S:WHAT")
    adding.add_argument("report", type=Path)
    adding.add_argument("usage", type=Path, nargs="+")
    plotting.add_argument("directory", type=Path)
    phasing = steps.add_parser("phases")
    phasing.set_defaults(step=phases)
    phasing.add_argument("report", type=Path)
    phasing.add_argument("logs", type=Path, nargs="*")
    args = parser.parse_args()
    args.step(args)


if __name__ == "__main__":
    main()
