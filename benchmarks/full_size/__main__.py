"""Measures a cluster that fleet.py runs, and shows where its time goes. Every step but `table` runs on each machine."""

import argparse
import sys
from pathlib import Path

from benchmarks.fleet import host_names
from benchmarks.full_size import faults, machine, records, table
from benchmarks.full_size.window import Network


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.full_size", description=__doc__)
    steps = parser.add_subparsers(dest="step", required=True)
    grade = steps.add_parser("grade", help="print this machine's cores, speed, share of time stolen, and ms for a sync and a round trip")
    watch = steps.add_parser("watch", help="record counters and probes until killed")
    timed = steps.add_parser("timed", help="run a command, and record when it began and ended")
    control = steps.add_parser("control", help="send small and large packets for 30 s, beside `watch` and with no job")
    wait = steps.add_parser("wait", help="return so long after a run of the Go job has begun its arrivals")
    fault = steps.add_parser("fault", help="kill or pause a group's primary during a run, if it is on this machine")
    gaps = steps.add_parser("gaps", help="write to every group during a run, and record how long each was silent")
    for step in (grade, watch, timed, control, fault, gaps):
        step.add_argument("--records", type=Path, required=True, help="this machine's own folder")
    for step in (grade, watch, control):
        step.add_argument("--host", required=True, help="this machine's name")
        step.add_argument("--hosts", type=host_names, required=True, metavar="HOST,...")
        step.add_argument("--port", type=int, default=7016)
    grade.add_argument("--data", type=Path, required=True, help="a folder on the nodes' disk")
    for step in (watch, fault):
        step.add_argument("--logs", type=Path, required=True, help="as given to fleet.py")
    for step in (wait, fault, gaps):
        step.add_argument("--uri", required=True, help="of a router; needs PyMongo")
        step.add_argument("--run", required=True, help="the name that the run was given")
    for step in (wait, fault):
        step.add_argument("--after", type=float, required=True, metavar="SECONDS")
    fault.add_argument("kind", choices=faults.SIGNALS)
    fault.add_argument("group")
    fault.add_argument("--seconds", type=float, default=10, help="how long a pause lasts, or how long to wait after a kill")
    gaps.add_argument("--seconds", type=float, required=True)
    watch.add_argument("--uri", help="of the router on this machine, if it has one; needs PyMongo")
    timed.add_argument("name")
    timed.add_argument("command", nargs="+")
    show = steps.add_parser("table", help="print the tables")
    show.add_argument("results", type=Path, help="holds every machine's folder, with its reports from the Go job as RUN.json.gz")
    show.add_argument("--job", type=Path, default=Path("target/benchmarks/stock-driver"))
    show.add_argument("--interface", default="eth0", help="the one that carries the cluster's packets")
    show.add_argument("--tunnel", nargs="+", default=[], metavar="PROGRAM", help="the programs that tunnel them, if any do")
    show.add_argument("--columns", nargs="+", default=[], metavar="RUN", help="the runs to show in full (default: all)")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if options.step == "table":
        machines = records.read_machines(options.results)
        if not any(event["name"] == "control/0/0" for one in machines for event in one.events):
            sys.exit(f"{options.results} has no machine's records of `grade`, `watch` and `control`")
        runs = records.read_runs(machines, options.job)
        if unknown := set(options.columns) - {run.name for run in runs}:
            sys.exit(f"there is no run named {', '.join(unknown)}")
        print(table.page(machines, Network(options.interface, options.tunnel), runs, options.columns), end="")
        return 0
    if options.step == "wait":
        faults.sleep_until(faults.start_of(options.uri, options.run) + options.after)
        return 0
    options.records.mkdir(parents=True, exist_ok=True)
    match options.step:
        case "grade":
            machine.grade(options.host, options.hosts, options.port, options.data, options.records)
        case "watch":
            machine.watch(options.host, options.hosts, options.port, options.uri, options.logs, options.records)
        case "control":
            machine.control(options.host, options.hosts, options.port, options.records)
        case "fault":
            faults.strike(options.kind, options.group, options.seconds, options.uri, options.run, options.after, options.logs, options.records)
        case "gaps":
            faults.time_gaps(options.uri, options.run, options.seconds, options.records)
        case "timed":
            return machine.timed(options.name, options.command, options.records)
    return 0


if __name__ == "__main__":
    sys.exit(main())
