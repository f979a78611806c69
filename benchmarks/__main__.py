"""Runs Waybill and MongoDB alternately, each run on a fresh cluster, and then tabulates and plots the results.

flat       the main job, flat out
ladder     the main job at rising rates, until the p99 of a move passes 25 ms
hot        every move increments one document
contended  every move reads one document, and then writes it
stock      those again through MongoDB's Go driver, with 3,000 writes a second in place of the ladder
go-ladder  the ladder through that driver
failover   a primary is killed at peak, which is 70% of the ladder's highest rate
freeze     the same with SIGSTOP, which closes no sockets, like a machine that falls silent
burst      twice the peak for ten seconds
overload   twice what the system can do
apart      the main job and `hot` with 1 ms round trips between replicas; needs root
breadth    a hundred other kinds of work, once each, with the answers compared; see breadth.py
"""

import argparse
import signal
import sys
import time
from pathlib import Path

from benchmarks import breadth, plots
from benchmarks.measure import WAYBILL, System
from benchmarks.parts import PARTS, Round
from benchmarks.results import Results
from benchmarks.summary import against_targets, gates, summarise
from drills.launcher import REPOSITORY, ClusterError


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    options.output.mkdir(parents=True, exist_ok=True)
    results = Results(options.output / "runs.jsonl")
    binaries = {"waybill": WAYBILL, "baseline": options.baseline, "mongodb": None}
    systems = [System(name, options.port, binaries[name], dict(options.set)) for name in options.systems]
    peaks = {name: int(rate) for name, rate in options.peak}

    began, troubles = time.monotonic(), []
    for part in (part for part in options.parts if part in PARTS):
        for _ in range(options.rounds):
            number = 1 + max((run["round"] for run in results.select(part=part)), default=0)
            try:
                Round(part, number, systems, results, options.seconds, peaks).run()
            except ClusterError as error:
                print(error, file=sys.stderr)
                troubles.append(f"{part} {number}: {str(error).splitlines()[0]}")

    kinds = Results(options.output / breadth.RUNS)
    if "breadth" in options.parts and options.rounds:
        breadth.run_all(systems, kinds, breadth.Scope())
    troubles += breadth.disagreements(kinds)

    tables = "\n".join([summarise(results), against_targets(results), gates(results), breadth.summarise(kinds)])
    (options.output / "summary.md").write_text(tables)
    plots.draw(results, options.output)
    print(f"\n{tables}")
    print(f"After {(time.monotonic() - began) / 60:.0f} minutes, the runs, the tables and the plots are in {options.output}")
    if troubles:
        sys.exit("\n".join(["These went wrong:", *troubles]))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "make bench ARGS=", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    fresh = REPOSITORY / "target/benchmarks" / time.strftime("%Y%m%d-%H%M%S")
    pairs = {"action": "append", "default": [], "type": lambda text: text.split("=", 1)}
    parts = [*PARTS, "breadth"]
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts, metavar="PART", help="default: all")
    parser.add_argument("--systems", nargs="+", choices=["waybill", "baseline", "mongodb"], help="default: all")
    parser.add_argument("--baseline", metavar="BINARY", help="another build of Waybill, to run in turn with this one")
    parser.add_argument("--rounds", type=int, default=3, help="default: 3; 0 only redraws what is in --output")
    parser.add_argument("--seconds", type=int, default=20, help="of each run but the gates; default: 20")
    parser.add_argument("--peak", metavar="SYSTEM=RATE", help="the peak to use, in place of a ladder's", **pairs)
    parser.add_argument("--set", metavar="KEY=VALUE", help="a setting for Waybill's clusters", **pairs)
    parser.add_argument("--port", type=int, default=27600, help="the first of thirteen; default: 27600")
    parser.add_argument("--output", type=Path, default=fresh, help="a directory; runs already there are added to")
    options = parser.parse_args()
    options.systems = options.systems or ["waybill", *["baseline"] * bool(options.baseline), "mongodb"]
    if "baseline" in options.systems and not options.baseline:
        parser.error("the baseline needs --baseline")
    return options


if __name__ == "__main__":
    main()
